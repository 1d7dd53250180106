# D9: one node with a fast date deleted every key with a time to live

**How it showed.** A node was restarted with its date 40 days ahead. In the shards that it came to
lead, 300 of 300 hashes with 30 days left were gone.

**Cause.** A leader expired keys by its own wall clock: in sweeps, in requests and in replays.

**Fix.** No part of the protocol sees a machine's own wall clock any more. Heartbeats carry their
senders' clocks, and each node works out the date that a majority of the nodes agrees on
(`node/dates.rs`). Hosts give that date to their replicas (`calendar.rs`). A node with a wrong clock
counts on from the majority's date by its monotonic clock, and goes on serving. After a step it
knows no date until it has heard the others again, and its leaders hold their requests meanwhile.
`onetrip status`, the node's log and the alert `OnetripClockWrong` name it. [The
protocol](../../docs/protocol/time.md) has the rules, and PROMISES.md has the bound.

Other ways were weighed. Capping expiry at a date that a majority has reached would protect old
keys, but not those that a slow gateway dates (D10), and a slow leader would show expired keys.
Having a wrong node refuse all work would take it out of service for an error that it can correct.

**Test.** `crates/sim/tests/expiry/dates/`, the scenarios `fast_clock_of_a_leader_expires_nothing`
and `leader_waits_until_it_knows_the_date` with the breaks `OwnDateIsTrusted` and
`ServeWithoutDate`, and `a_leader_with_a_wrong_date_deletes_nothing_and_is_named` with real
processes. Of the random schedules, 15% now set a minority's wall clocks wrong by up to 50 years,
and the judge allows those 2 s. The older clock faults remain, as errors that nothing corrects.
Three of 20,000 schedules then never settled: after a power cut, a dead node that had been replaced
still counted towards the majority. See the scenario `drained_node_does_not_keep_the_date_unknown`.

**Cost.** Heartbeats are about 14 bytes longer (`WIRE_VERSION` 11). A step of a leader's clock holds
its requests for up to a heartbeat and a round trip. A cluster that starts with a bare majority of
its nodes, whose clocks are over a second apart, serves nothing until they agree or another is up.

**The review.** It tried staggered starts, steps while nodes were down, even numbers of nodes, and
nodes that were being removed, and found D150 and H151.
A second review stepped, froze and sped up a minority's clocks on real processes, in three and five
regions, with every command that takes or tells a time. No key went more than 1.2 s early, except by
[D490](D490-wrong-clocks-that-creep-take-the-date-along.md) and
[D491](D491-clocks-that-are-wrong-in-turn-make-a-majority.md).

## A majority that restarts without a date

This is open. Clocks over 3.5 s apart, or under half of the nodes, give no date, and nothing is served.
We looked at two ways out, and took neither.

- **Serve what needs no date.** Every write needs one, for its deadline. A gateway that was frozen while
  the nodes restarted learns of that only from the date in the new leader's view. With the break
  `ServeWithoutDate`, a write that had been frozen for 30 s ran at once. That trial also found
  [D3261](D3261-leader-without-a-date-renews-a-frozen-deadline.md). Reads of keys without a time to live
  could be served, after a replay without the date. We have not built that.
- **Keep the date across a restart of the process,** as an offset from the kernel's monotonic clock. Let
  two nodes be stopped, their machines paused, and one wall clock then be set right. Both offsets and the
  other clock agree on the old time, just as if the right clock were fast. Times to live would count from
  there and end early, with only one wrong clock. It would not help after a power cut either.
