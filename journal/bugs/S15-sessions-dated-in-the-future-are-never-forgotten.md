# S15: sessions that were dated in the future were never forgotten

**How it showed.** A read-only user of the peer port grew every replica by hundreds of megabytes,
for good, with reads that followed a write which never came.

**Cause.** Such a read has its session closed, which adds the session to the replicated state. That
way in did not heed the bound on unborn sessions, which cannot be forgotten without shutting honest
clients out. The stored replies of an unborn session stayed for ever too.

**Fix.** A read that follows a write is refused under the same bound as a write. An unborn session
that is idle is retired: its replies go, only its name stays, and its writes are refused. The bound
now spares sessions that are only a few seconds ahead, so a full list costs honest clients nothing.

**Test.** `reads_that_wait_in_vain_add_only_so_many_sessions_of_the_future` and
`replies_of_a_session_that_is_dated_in_the_future_leave_the_store` in
`crates/sim/tests/small_state.rs`.

**Cost.** One more byte for each session in the state (`FORMAT_VERSION` 8).
