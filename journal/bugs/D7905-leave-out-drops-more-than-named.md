# D7905: `restore --leave-out` dropped a tag for a line that named one key

**Who found it.** An outside test of the operator's tools. No release has the option.

**How it showed.** The line `1042` also dropped `guild:{1042}:bank`, and `{ada}` also dropped the key `ada`.

**Cause.** Both kinds of line became a tag, and an untagged key is its own tag.

**Fix.** The list has tags and untagged keys apart.

**Test.** `a_restore_leaves_erased_players_out` has both cases, and fails on the earlier program.
