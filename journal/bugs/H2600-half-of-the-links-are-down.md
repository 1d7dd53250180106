# Half of the links are down

Two of 7,900 fresh schedules broke the promise of progress during a lasting fault. Neither lost a write or gave a wrong
answer. Both are fixed, and `schedules_that_cut_half_of_the_links_keep_serving` replays them.

## A client never looked for a relay

`onetrip-sim replay 56110596 --gateway-regions --logins --chains`

Region 0 heard the leader, but could not send to it. Region 1 did not hear the leader, and asked it for pre-votes. The
leader took each request for a sign of life, named region 1 as a witness, and dropped it again 300 ms later. It announced
each new view. The client took that for an answer to its question, and so never waited the 350 ms after which it asks for
a relay.

Such a request is now no sign of life. The scenario is `pre_vote_is_no_sign_of_life`. A client still cannot tell an
announcement from an answer, which needs another message. That matters only while views change three times a second.

## A leader was elected again every second

`onetrip-sim replay 56170278 --logins --finalized half-way --restless`

Region 3 had fenced regions 0 and 2, and handed off to region 4, which reached only 0 and 3. A barred voter is sent no
entries, so region 4 could not commit the one that lifts the bar. It stepped down, and won again by the vote of region 1.
It had asked for that by way of a third voter, and the answer came over a link that was up in one direction.

Three rules changed, none of which bears on safety.

- A barred voter is no part of the quorum that a voter is thought to reach.
- A voter that has just led without committing campaigns last, if it has no quorum and another voter has one.
- A leader that has a quorum does not hand off to a voter that has none.

The scenarios are `stranded_voter_campaigns_last` and `barred_voter_is_no_part_of_a_candidates_quorum`. We also drew 900
stories, with default settings. In each a node restarts, up to two are fenced, and those return just as four to seven
links fail, most in one direction. Some voter always keeps a quorum.

| Rules | Stories without a serving leader 6, 7 or 8 s later |
|---|---|
| Before | 8 |
| Any voter without a quorum campaigns last | 2 |
| That, and barred voters do not count | 0, but a story of `clean_stops.rs` failed |
| The three above, but any last leader campaigns last | 1, but a seed of `schedules.rs` no longer reached the case that it guards |
| **The three above** | 6 |

The story failed because just after a death, a dead voter seems to have a quorum that the living lack. They all waited,
and were too late to fence it. So only a voter that has seen its own term fail now waits.

## A voter without a quorum campaigned first

`onetrip-sim replay 244 --flushes`

Five of the six stories served within 7.3 s, and the sixth after 10.5 s. Seed 244 met the same once other changes had altered what it
plays. The one voter with a quorum ranked itself behind two whose news it never got, and which therefore seemed to reach everybody. A voter
without a quorum won meanwhile, and resigned.

The order of campaigning now begins with the voters that have a quorum, and that the one who ranks them reaches. Unlike the second row's rule,
this adds no wait, so a dead voter that seems to have a quorum costs the others one rank at most. Seed 244 passes, and the sixth story has
its leader within 5 s. It is the scenario `most_links_fail_as_a_fenced_voter_returns`. The 900 stories were not drawn again.

In seed 244 the lead still goes to and fro between two voters while the links are down, with a handoff about every 0.7 s.

## A voter stayed alone in a later term

`a_waiter_that_reaches_its_leader_only_by_a_relay_is_served_first` failed once on a crowded machine, since eu answered no
read for 90 s. Its logs showed no election, and two followers that had missed the leader's pulses. The simulator then showed
a way to that. A voter that is cut off from the leader asks for pre-votes all the time, and a hiccup of 130 to 170 ms
lets it win them. The leader is back before the real votes are asked for, so the others ignore that request. In Raft the
voter's answer to the next heartbeat would depose the leader, but none reaches it. A client that needs this voter for its
majority could then confirm no read, though its writes went on.

A follower now enters the term of a sure voter whose pre-vote shows it to be ahead. That costs the one election that Raft
would have held too. The scenario is `voter_does_not_stay_alone_in_a_later_term`, whose read got no answer before. We also
weighed logging a read that stays unconfirmed. That leaves the leader alone, but would not have helped scans or reads
across shards.
