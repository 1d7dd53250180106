# D10: a gateway with a wrong date deleted keys and answered success

**How it showed.** At a node that was 40 days behind, `EXPIRE bag <30 days>` answered 1, and the key
was gone at once. At one that was ahead, `EXPIREAT` did the same, and a lock of 500 ms never ended.

**Cause.** A command carries the time from which its times to live count, and its gateway or Rust
client took that from its own wall clock.

**Fix.** Every command passes through the client library, which now puts the cluster's date in it
(`client/src/shards/dating.rs`). A gateway has that date from its node (D9), and a Rust client asks
the nodes once a second. While the date is unknown, commands wait in their order, and get `TRYAGAIN`
if that lasts. A leader could not have refused such commands instead: it cannot tell a slow clock
from a request that was delayed, and a witness's copy would still have been replayed.

`SCAN`, `KEYS` and `DBSIZE` left out keys by the gateway's clock, and now go by the leader's date.
The gateway's memory of which scripts are stored goes by the cluster's date too.

**Test.** `a_gateway_with_a_wrong_clock_dates_commands_by_the_majoritys` in the simulator, and
`a_leader_with_a_wrong_date_deletes_nothing_and_is_named` and
`the_library_dates_a_command_by_the_clusters_clocks` with real processes.

**Cost.** Each command costs one more reading of the monotonic clock and a few comparisons. A new
Rust client's first commands wait for one round trip to the nearest node and for a tick or two.

**The review.** It traced every reading of a wall clock in the gateway and the client, and found
H152.
