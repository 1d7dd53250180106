# D5: a damaged manifest left half a snapshot, and that replica led

**How it showed.** 82 of 400 acknowledged keys read as absent, after `status --wait` had succeeded.

**Cause.** RocksDB takes a manifest that has lost its end for an older one. A start checks only a
replica's state cell, which sorts first, and so was in the first of a snapshot's flushes.

**Fix.** Staged cells hold their state cell back until all others are written
(`storage/src/store/staged.rs`). RocksDB flushes in the order of writing, so a store that has the
state cell has the whole snapshot.

**Test.** `a_store_that_lost_the_later_flushes_of_a_snapshot_is_noticed`.

**Cost.** None.
