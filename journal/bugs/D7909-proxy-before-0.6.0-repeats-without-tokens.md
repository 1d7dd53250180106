# D7909: in front of a node of 0.6.0, the proxy applied a write many times

**Who found it.** An outside test of the fixes to clients. No release has the proxy.

**How it showed.** A pipeline of two `INCR`s got `UNKNOWN`, and left both at 16.

**Cause.** The proxy took a node that answers `SENT` to know all the options of `BATCH`. Release 0.6.0 refuses the newer ones, and then
runs the commands with no token, at each repeat.

**Fix.** The proxy and the Rust client refuse such a node as they connect, and say why. Leaving the options out would have given up the
order that the planner relies on.

**Test.** `a_node_of_0_6_0_is_refused_and_those_before_and_after_are_not`.

## Two regressions that were found with it

- After a node's crash, a repeated pipeline waited 2 s for the report of each of its messages in turn, which took 78 s for thirty. The
  waits now run side by side. Only the outside script shows that, since the premise needs a crash within one round trip.
- `XCLAIM IDLE` had come to count from the delivery, while the commands behind it judge by their time of sending. It counts from that
  again, and `an_entry_is_not_idle_for_the_time_that_its_delivery_was_on_its_way` has the case.
