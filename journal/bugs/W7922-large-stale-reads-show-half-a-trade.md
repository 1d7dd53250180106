# W7922: large reads after READONLY show half a trade

**Who found it.** An outside test of the fixes to chains. Release 0.6.0 has it too, by our reading.

**How it shows.** A script writes one number to two keys of 600 kB in different shards. After `READONLY 3000`, 19 of 39 pipelines of two
`GET`s had different numbers. The second was never the older, so Redis could have answered so, but the manual promises one instant.

**Cause.** The region answers only if one step runs all the reads, which is about 1 MB of replies. Otherwise they go to the leaders as an
ordinary chain, which is cut into steps.

The leaders also cut a chain of small reads: beyond 1,024 of them, after large replies, and where a script needs more than was peeked at.

**Fix.** What the region cannot answer goes to the leaders as one block, whose reply is parted again. Scripts and blocks join it too.

| Option | Verdict |
|---|---|
| Run the rest on the region's same peeks | It would spare some large reads the leaders, but mends nothing: keys that have just changed always fall back. |
| Have the coordinator keep a chain's replies until one attempt has run all | It needs a new step and new rules, for what a block does already. |
| Read twice and compare | A value may come back, and a busy key would starve it. |
| **One block** | It was chosen. It changes no format. |

**Test.** `large_reads_that_arrive_together_show_one_instant` and `scripts_and_blocks_get_the_replies_that_they_would_alone`.

**Cost.** If one shard does not answer, all those reads get `TRYAGAIN`, as `MGET` would. Reads that prove too much for a block run twice.

## What remains

If the block fails as a whole, the reads still go as a chain, which keeps only their order. That is so beyond a transaction's 4 MiB or
10,240 keys, for a script that builds a key beside other tags, and for a tag that a restore has closed. No read of any kind has one instant
beyond those limits, since shards keep no old versions. To refuse such a pipeline would fail every bulk export after `READONLY`. A node
that is short of memory also drops long replies and reads them again.
The test is `known-issues/slow/W7922-large-stale-reads-show-half-a-trade.py`, with ten values of 600 kB.
