# H5: a node aborted if a new leader replaced entries that a purge was copying

**How it showed.** The purge's thread failed an assertion in raft-engine's `memtable.rs`, with no
disk fault.

**Cause.** raft-engine copies a log in pieces, and asserts that the entry before each piece is a
copy.

**Fix.** Entries are never replaced within a group: see
[D6](D6-flipped-bit-revives-replaced-entries.md). A lock between the purge and the writer would have
stalled every shard for as long as a purge takes.

**Test.** `entries_may_be_replaced_while_a_purge_copies_them`.

**Cost.** That of D6.
