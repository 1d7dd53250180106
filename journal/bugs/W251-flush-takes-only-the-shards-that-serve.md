# W251: a flush took only the shards that served

**How it showed.** A review read that a `FLUSHDB` which comes while a restore is letting users in
flushes the shards that are open, and answers `UNKNOWN`. That leaves half of a backup in service. A
flush while one node of two was down did the same.

**Cause.** The gateway sent the flush to each shard without regard to the others.

**Fix.** It first reads from every shard, and answers `TRYAGAIN` with nothing changed if one refuses.
A restore never shuts a gate again once there are keys. A shard that fails between the read and the
flush still leads to `UNKNOWN`.

**Test.** `a_flush_changes_nothing_while_some_shard_does_not_serve`. It has a node down, since no test
can hold a restore between two gates.

**Cost.** A flush takes one more round trip, and none is possible while a shard is down.
