# H2003: several cut links stop a region that reaches a majority

This bug is fixed in 0.6.0, from finalizing on.

## How it showed

With three links cut, a region that reached three of the four others could not write. Every write needs
the leader's reply, no region reached all the others, and nothing was relayed.

## The options

- **Relay connections in the transport.** The simulator would not run that, and links carry receipts and
  timestamps that speak for their two ends.
- **Forward to an owner in another region.** Forwarding exists, but it serves only plain commands. Trades,
  and the age that stamps a token, go straight to the leader.
- **Choose a relay by the nodes' health.** That needs 1.25 s to notice, and misses a broken client lane
  beside working heartbeats. The simulator's gateways have no health either.
- **Let the client ask the followers,** which we built in `worker/relay.rs`. A client and a leader that each
  reach a majority have a voter in common, so one hop always does.

The relay adds only copies, so it needs no safety rule. A question for the view begins no copies of
answers, since otherwise a leader that wakes from a pause would send everything twice. Its answer goes
only by the relay, or else a link that is down in one direction would seem to have healed.

The first version took any relayed answer for a new way while a question was open. Once the link had healed, each
direct view ended the relay, and each late copy began it again and repeated every request. The simulator found that as
a loop without end. So did the answers of two leaders during a handoff. Each question to the followers now chooses
one way at most, and only a view does.

We also forgot blocking pops, whose offers travel on the services' own lines. A tester found that a waiter at a
relayed node was never called. Those lines now go round a cut link too (`services/src/relay.rs`), chosen by the
nodes' health. Pub/sub still loses the messages that would cross it.

## The tests

The scenario `follower_relays_round_a_cut_link`, and `every_region_writes_while_no_region_reaches_all_the_others`
on real processes. The simulator now also ends some schedules with a third of all links cut, and requires
every region that reaches a majority to write. It does not judge the witnesses' places then: a leader names
only witnesses that it reaches, so such a region may have to use the ordered path.
