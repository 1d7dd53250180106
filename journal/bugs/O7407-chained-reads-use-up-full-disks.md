# O7407: pipelined reads under tokens used up the reserve of full disks

**Who found it.** An outside test of replication.

**How it showed.** About 1,300 pipelined `ONCE t GET key` of 20 kB stopped two nodes of three, so that nothing could be deleted.

**Cause.** The gateway charged such a reply only for a command across shards, and the leader only for a plain one.
A chained command is neither.

**Fix.** It joins no chain while one of its shards is nearly full, so its leader judges its reply.

**Test.** `a_command_that_goes_alone_parts_a_chain`.

**Cost.** On nearly full disks each such read takes a round trip of its own.
