# O7403: pipelined stale reads of one key showed half a write

**Who found it.** An outside test of the gateway.

**How it showed.** After `READONLY 1000`, about one pipeline of `HGET`s in a hundred had replies from two instants.

**Cause.** The planner gave commands with one tag out one by one, and only a chain is read as of one instant.

**Fix.** Stale reads of untagged keys always gather, and go as a chain.

**Test.** `stale_reads_of_one_key_go_as_a_chain`.

**Cost.** Such a read waits for the connection's earlier commands on its key, as it did for those on other keys.

**The review.** An outside test found that this sent reads to the leader if they were too much for one step, such as eight of 200 kB. Within one shard
they now run one by one then, on keys that have not changed since one instant. If one has, the leader still answers. A lone shard's peek no longer needs
its keys to stand still. That test's program showed it, and the project has no test of its own for this.
