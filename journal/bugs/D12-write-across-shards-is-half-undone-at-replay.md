# D12: an acknowledged write across shards was half undone at replay

**How it showed.** `MSET` on two shards answered OK. After a failover to a node with a fast clock,
or after an outage of 65 minutes, only one of the two wallets had changed.

**Cause.** A request with many keys has all its overdue keys removed at once. A read across shards
names transactions' records among its keys, so it removed an old abort's record, and that moved the
shard's horizon before the barrier. The acknowledged decision was then too old when it was replayed.

**Fix.** `expire_among` leaves records alone. Only the sweep removes them, and it runs only after
the barrier.

**Test.** `a_read_before_the_barrier_does_not_make_an_acknowledged_decision_too_old` in
`crates/sim/tests/expiry/replay.rs`.

**Cost.** None.

**The review.** Real clusters were killed 19 times under trades across shards, and came back with
their dates moved by 66 minutes to 40 days. None of 20,000 acknowledged trades was lost or torn.
Only 60 writes were replayed, and no old abort was planted, so the test above remains the sharper
check.
