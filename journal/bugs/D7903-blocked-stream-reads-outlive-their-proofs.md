# D7903: a blocked read of a stream ran again after a pause

**Who found it.** Outside tests of the core and of the operator's tools. No release has streams.

**How it showed.**

- A node was paused for longer than a token is kept. Its waiting `XREADGROUP` then took a second job under the token that its repeat had used.
- Without a token, it took an entry 5 s after its `BLOCK` and the timeout had ended.
- After a rollback, it took the restored entries, and an `XREAD` went on waiting behind an id of the undone history.
- Beside a shard with no majority, a read was answered after two timeouts.

**Cause.** Each later try was dated as the node's own work, so nothing tied it to the first.

**Fix.** A try is bound by what the last one has shown. Its stamp lies within a token's life of the last moment at which the token was
unused. Its deadline lies within a timeout of the last moment at which the gate was open, and a restore keeps the gates shut for that
long. After a longer gap the read looks at the gate, with the code that pops use. The whole wait has one deadline, which is its
`BLOCK` plus a timeout.

**Tests.** `a_paused_read_takes_nothing_once_its_repeats_token_has_gone` and `a_rollback_ends_every_read_also_at_a_paused_node` fail on the
earlier program.

**Cost.** A read that waits for over a second reads its gate once. One whose node is out of touch for longer than a token's life and a
timeout ends with `UNKNOWN`.
