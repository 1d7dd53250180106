# O7802: a starved node keeps its clients

This bug is fixed. Trials on forty machines found it.

**How it showed.** Two machines that lost half their time to their hosts stayed ready, and one refused
59,000 sends a second. In a later run, one starved follower alone raised eu's p99 to 2.5 s, where the
other regions had 470 to 650 ms. Its clients followed `CLUSTER SLOTS`.

**The cause.** Only the forwarding between a region's nodes went round a slow one. `/readyz` and the
slot map did not look at slowness. And once three nodes were slow, short stops made no further node so.

**The fix.** A node that lags fails `/readyz` while a neighbour is fit, and its slots go to the
deputies of its shards. [The design](../slow-machines.md) has the options.

**The tests** are those of `crates/sim/tests/placement/stops.rs`, and
`a_node_that_is_avoided_is_listed_with_no_slots_unless_all_are` in the gateway.

**The cost.** Its neighbours have more clients. In Kubernetes, the pod counts against a disruption
budget while it is unready.
