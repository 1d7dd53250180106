# D3421: salvage ran a write that a new leader had dropped

**How it showed.** An outside test of backups found it by reading. It was not shown on real
processes, since the majority must be lost during a recovery.

**Cause.** A new leader logs which records it will replay, and serves all other keys at once.
Salvage ignored that list. So a survivor's record of a write that never completed could run over an
acknowledged one, and its key was not named.

**Fix.** A record of an earlier term runs only if it is in the logged backlog, where there is one.

**Test.** `a_write_that_a_later_leader_has_done_without_is_not_run`.
