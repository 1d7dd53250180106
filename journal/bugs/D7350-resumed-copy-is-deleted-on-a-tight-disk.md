# D7350: a shard whose copy had been resumed was later deleted, and served empty

**Who found it.** An outside test of storage.

**How it showed.** A node was restarted once during its rebuild. When its disk later reached its reserve, it deleted every cell of the
resumed shards, and `status` called them whole. As leader it answered nil for 100 of 100 wallets, and `INCRBY 5` on 1,000 gave 5. With room
on the disk, it instead rewrote those shards without end: 1,613 MiB in 30 idle seconds, for a store of 77. Release 0.5.0 loses nothing.

**Cause.** A start took every gap between the sets that the log names for discarded, and unfinished copies lie in those gaps. The range
stayed noted for as long as it held data. If the disk was already tight at the start, a copy could also lose its first part before it
resumed. The next apply batch wrote a new state cell, so no later start noticed.

**Fix.** [Deleting takes a proof](../who-may-delete.md), and a replica that has lost its set all the same halts the node.

**Tests.** `an_unfinished_copy_is_not_reclaimed_before_or_after_it_is_installed` and
`resumed_copies_tight_disks_and_erasure_lose_no_cell_and_leave_no_trace` both fail with the old gaps. The tests in `store/loss.rs` delete a
live set on purpose.

**Cost.** One read for each apply batch. A replaced set's space comes back only after its last reader has ended.
