# D1405: salvages and restore points brought back tokens that had been dropped

**Who found it.** An outside test of backups.

**How it showed.** After a rollback and a salvage, payments that were sent again got their old
replies and paid nothing. A restore point likewise held tokens that had expired.

**Cause.** Both read only the log's operations that keep tokens. Points guessed the rest from the
tokens' lives.

**Fix.** One overlay serves both, and applies every operation with the protocol's own `Periods`. A
backup begins each shard with a cell that holds those, and each entry of a point with one that holds
its operations. Neither belongs to a key, so 0.4.0 passes over them, and no format changes. Folders
whose backup or entries came from nodes of 0.4.0 keep the guess.

**Test.** `backups_points_and_salvages_hold_what_the_shard_serves` and
`every_kind_of_backup_gives_what_the_cluster_served`.

**Cost.** Eight bytes for each entry before compression. Restoring a point reads each shard's first
and last part once more.
