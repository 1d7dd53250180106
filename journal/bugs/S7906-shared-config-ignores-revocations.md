# S7906: with a shared config, a restore revived a revoked password

**Who found it.** An outside test of the operator's tools. No release has shared configs.

**How it showed.** With `name = "${NODE}"`, a new cluster ignored the `onetrip.toml.cluster` that the manual says to copy. After the
restore, a password that had been revoked logged in.

**Cause.** Such a node keeps its note as `onetrip.toml.NODE.cluster`, and read no other.

**Fix.** A node reads every note beside its config, whatever node's name it has, and writes only its own. Notes merge safely, since
each list has its map's version.

**Test.** `a_node_reads_the_notes_that_any_node_has_kept_beside_its_config`. The reproducer now gets `WRONGPASS`.
