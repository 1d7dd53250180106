# W7922: large reads after READONLY show half a trade

**Who found it.** An outside test of the fixes to chains. Release 0.6.0 has it too, by our reading.

**How it shows.** A script writes one number to two keys of 600 kB in different shards. After `READONLY 3000`, 19 of 39 pipelines of two
`GET`s had different numbers. The second was never the older, so Redis could have answered so, but the manual promises one instant.

**Cause.** The region answers only if one step runs all the reads, which is about 1 MB of replies. Otherwise they go to the leaders as an
ordinary chain, which is cut into steps.

**Status.** It is open, and was found too late to be attempted. Running the rest on the same peeks would mend the region's part. A
chain that falls back must also keep its snapshot.

**Test.** `known-issues/slow/W7922-large-stale-reads-show-half-a-trade.py`.
