# H8102: with over 512 KiB of libraries, finalizing ended all changes and restores

**Who found it.** An outside test of the operator's tools.

**How it showed.** A rollback had merged two sets of 300 kB. After finalizing, every `FUNCTION LOAD`, `DELETE` and
`FLUSH` was refused as too large, and every restore failed, for good.

**Cause.** The move into the shards was held to the limit on a user's change. Changes and restores both waited for the
move.

**Fix.** Only a user's change is checked, and [a restore does not
wait](W8100-rollback-across-finalizing-runs-undone-code.md).

**Test.** `more_libraries_than_a_load_allows_move_into_the_shards`.

**Cost.** None.
