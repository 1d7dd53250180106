# D1: after `node add`, a clean restart condemned healthy disks

**How it showed.** Two nodes of three set their data aside at a restart, with no fault, and 22 of 40
wallets could not be read.

**Cause.** A purge had copied a quiet replica's record. When the replica left, its key was deleted,
but raft-engine forgets a deletion once its file is purged. The copy came back at the next start,
and the catalog's checksum failed.

**Fix.** No key is ever deleted. A replica that has left has an empty value, which purges copy like
any other (`storage/src/log/catalog.rs`).

**Test.** `a_replica_that_left_does_not_come_back_from_a_purges_copy`. In [the fault
test](T5-no-test-cut-the-power.md), shards leave and return.

**Cost.** A few bytes for each shard that was ever on the node. The data format is now 8.
