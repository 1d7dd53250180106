# W1413: `feed --part` was ignored with a given cursor

**Who found it.** An outside test of backups.

**How it showed.** Both halves printed all 100 changes.

**Cause.** Only a new cursor was split.

**Fix.** A cursor for all shards is split, one for just that share is used, and any other is
refused.

**Test.** `a_given_cursor_is_split_or_is_the_share_or_is_refused`.

**Cost.** With `--part`, each start asks the cluster for its shards.
