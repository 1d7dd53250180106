# H26: writing resumed later than promised

## How it showed

In two runs writes resumed after 6.4 and 9 s, where 5 s are promised. [The fault
check](../fault-check.md) and [failures at peak](../failures-at-peak.md) have them.

We looked for it in the simulator, where time is exact (`crates/sim/src/gaps.rs`). Every region
writes ten times a second to a key of its own and to a shared one, and we take the longest time
between two acknowledgements. The layouts have three, five or seven regions, one or two nodes in
each, and the reference distances or random ones. One kind of fault broke the promise: with **one
link cut**, the median of 60 seeds was 5.0 s, and the worst 5.8 s.

## The cause

The leader hands off after about 2.4 s, to a region that everyone reaches. A client sends nothing
again after a handoff, since the old leader passes on what it has not run. But this leader had never
got the writes of the region that was cut off. They were left to the retry timers, which send few
at a time, and hold the rest back while those are answered. A write waits for all before it on its
key, so a busy key took 3 s more.

## The fix

A client that learns of a handoff sends its unanswered requests again at once, if one is overdue and
the old leader has not been seen to hear it for as long. A leader that is merely swamped goes on
answering, so its transferee gets no flood of repeats.

These are the longest gaps in ms, over 1,000 seeds for each fault. They were taken just before the
last changes for [H25](H25-a-handoff-meets-a-stall.md). For a node that was down, "after" includes
its return, and the election that this costs.

| Fault | Median | p99 | Most | After it: median | p99 | Most |
|---|---|---|---|---|---|---|
| A process is killed | 641 | 1,616 | 1,868 | 385 | 595 | 897 |
| A machine loses power | 1,095 | 1,520 | 1,599 | 379 | 603 | 1,234 |
| SIGTERM | 213 | 501 | 559 | 337 | 527 | 566 |
| A pause | 1,085 | 1,516 | 1,599 | 213 | 456 | 1,168 |
| The log's disk hangs | 206 | 450 | 499 | 216 | 459 | 513 |
| The store's disk hangs | 214 | 495 | 565 | 216 | 454 | 546 |
| A region is cut off | 1,089 | 1,533 | 1,980 | 297 | 623 | 1,266 |
| A region hears nothing | 1,813 | 2,424 | 2,619 | 271 | 844 | 1,106 |
| A region is not heard | 1,088 | 1,536 | 2,015 | 240 | 458 | 1,265 |
| One link is cut | 2,473 | 2,912 | 3,109 | 222 | 436 | 503 |
| The same, one way | 2,499 | 2,979 | 3,136 | 224 | 422 | 503 |

When a cut ends, these runs tell the clients that their links have come up again, as TCP would after
a loss. Without that, a region that had not been heard took up to 7.8 s to write a busy key again, by
the same slow retries. A real link loses requests silently only when a queue overflows, and there the
retries are meant to be slow.

## The test

`a_busy_key_is_written_in_time_by_a_region_that_has_lost_its_link_to_the_leader`, and
`writing_resumes_in_time_after_every_kind_of_fault`. The example `gaps` prints the table.

## The cost

A handoff from a leader that a client could not reach brings that client's backlog to the transferee
at once. Each answer sets one more field in the client.

## What is still open

Neither of the two first sightings was a cut link, and the simulator, which charges nothing for
processors or bandwidth, does not show them. The 6.4 s followed a pause, at a load average of 340,
which the promise excludes. No simulated pause took over 1.6 s. The 9 s were at 600,000 writes a
second on forty machines, where one node got four shards at once over links that had been idle, and
writes waited up to 7 s. Such handoffs have since been spread out, and idle links now start with a wide
receive window, which is what had held them back. On ten machines at the same load each, a death
went from 3.1 s to 1.4 s in one run and 2.0 s in another.
It took [up to 9.8 s](../failures-unnoticed.md) if a long stall of the log ended just as its leader
hung, since each late entry ended a campaign. [That is fixed](../leaders-under-load.md), and took 1.7 s.
The test is `entries_that_arrive_after_their_leader_s_death_do_not_put_the_election_off`.

What is left is overload after a fault, as when whole regions' players turn to the others.
Slow start with packets of 1,500
bytes has not been measured.
