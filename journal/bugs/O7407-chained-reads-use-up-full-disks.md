# O7407: pipelined reads under tokens used up the reserve of full disks

**Who found it.** An outside test of replication.

**How it showed.** About 1,300 pipelined `ONCE t GET key` of 20 kB stopped two nodes of three, so that nothing could be deleted.

**Cause.** The gateway charged such a reply only for a command across shards, and the leader only for a plain one.
A chained command is neither.

**Fix.** A nearly full shard refuses a chain's decision that would store a long reply. The chain shortens until those commands go alone, and their leaders
judge them. While only some shards are nearly full, another might decide, so such a read in one of them joins no chain.

At first it never joined one. An outside test found that a cleanup of 150 tiny keys then timed out, and that `GETEX` was not covered.

**Test.** `a_command_that_goes_alone_parts_a_chain`. The refusal of the decision was checked only with the outside tests' programs.

**Cost.** On nearly full disks each long read under a token takes a round trip of its own. While only some shards are full, short ones there do too.

## What remains

While only some shards are nearly full, a chain may be decided in another. A removal under a token, such as `GETDEL` or `LPOP`, then stores its reply in the
full shard uncharged. This is from reading, and was not run. Having every write under a token go alone there would time a cleanup out, so the lock would have to
tell the decision that its shard is full.
