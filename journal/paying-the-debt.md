# Paying a surge's debt without making new commands wait

## The problem

With [credits](credits.md) and [the door](the-door.md), a threefold surge completed 14% less than on 0.5.0, and
new requests stayed bad for as long as the debt lasted. One slow leader held up every connection. And beside 300
connections with costly scripts, the same user's light connection was refused.

All figures are from `onetrip-lab experiment overload`, with a core for each of five nodes and no link-time
optimisation. "Quiet" runs had a machine of 32 cores to themselves, with three rigs side by side. Its best rate
was 19,234, 19,520 and 21,420 writes a second in three searches, and we took the middle one.

## Where the time went

We profiled the busiest leader in a surge, and logged its pools' queues ten times a second.

- **Parsing what is refused is not the cost.** The gateway and the driver had 6% of the samples.
- **Two to four threads took turns on the one core.** The crew never had fewer than two seats when it was busy,
  and rounds of 30 to 50 ms made it replace threads as stuck. The leader's queue swung between nothing and 300 ms
  about once a second.
- **Repeats kept every queue full.** They took room until credit ran out, which is at 100 ms in the leader and as
  much again in the sessions. New writes stayed 300 ms over the floor at the median.
- **Repeats came back too often.** A debt of 190,000 writes drew 500,000 repeats, each in a packet of its own. They
  returned in waves, 4 to 8 s after the surge and again 6 s later, and each wave made bad seconds.
- **0.5.0 completes more writes partly by refusing reads.** It serves repeats first, and the generator repeats only
  writes. It refused twice as many requests, and went on refusing new ones until the debt was paid.

## What each change gained

| Change | Quiet: share of the best rate during a threefold surge | Repeats | Kept |
|---|---|---|---|
| The leader's slack, turns for repeats, and early refusal | 84%, 88% | 497,000, 530,000 | yes |
| That, and one thread on one core | 94% | 492,000 | yes |
| That first row, and portions three times as large for workers | 83% | 506,000 | no |
| That first row, and repeats booked by their own rate | 76% | 421,000 | yes |
| One thread, and that booking | 104% | 310,000 | yes |
| One thread and larger portions | 96% | 440,000 | no |
| All three | 86%, 103% | 361,000, 298,000 | no |

Runs of one build differ by up to 17 points, so only the gain of one thread and the fall in repeats are clear. With one
thread and larger portions, a death at 85% had its last bad second 4 s after the return, and otherwise over 14 s.

**Slack.** A leading worker names the share of repeats that gateways may let in. A window for repeats would need
a count for each gateway and shard, which at full size is about one command a tick. A share needs none. We chose
the constants in a fluid model with delays of 60 to 260 ms, at 70% and at 20% load:

| Queue aimed at, rise a second, most fall, gain | Use of the worker | p99 of the queue, ms |
|---|---|---|
| 20 ms, 0.8, 2, 4 | 96%, 88% | 75, 108 |
| 40 ms, 0.8, 2, 4 | 99%, 94% | 104, 136 |
| 40 ms, 0.6, 1, 3 (chosen) | 99%, 97% | 98, 121 |
| 60 ms, 0.8, 1, 3 | 100%, 98% | 140, 171 |

**Turns.** While new commands are refused, a repeat has an ordinary turn for every four refusals. That needs no
mode: once the new commands fit, the turns die away by a factor of four each time round.

**Early refusal.** Replies come in order, so only a refusal keeps a slow shard from delaying the others. A crowd now
begins a debt after 1.5 s in place of 9. At first we excused only those waiters whose own shard had a new leader. A death
at 70% then refused 3,647 requests on a crowded machine, since the backlog outlasted that. Now the whole crowd is excused.

Refusing at once whenever four connections waited was wrong too. At ten times the best rate, only 34% of it was
completed. We infer that each refusal then had a packet of its own. Now no more are refused at once than pass.

**The pool** drained its excess in 300 ms, which overshoots when round trips are 400 ms: in the model the worker was
93% busy. With 600 ms it was 94%, and with a second 99%.

## A light connection beside costly ones

Connections were counted in 13 groups, so among 300 nobody had little under way. Now a connection may use the extra
places if it has nothing under way, or if its last timed command was answered in 500 ms. These runs had 300 pipelines
of scripts of about 10 ms, on a crowded machine.

| | 0.5.0 | Before | Now |
|---|---|---|---|
| 200 in each: the light connection's writes that were refused, and its slowest | 1 of 90, 0.6 s | 1 of 3, 7.3 s | none of 94, 0.4 s |
| The same with tokens | not run | 20 of 22, 3.6 s | none of 93, 0.4 s |
| 2,000 in each: the last answer | 11.3 s, by hanging up | 25.3 s | 13.6 s |

A load waits at its sender, so each 64 KiB of it used to get a timeout of its own. One that has run out of time now
does not wait again.

## The test that failed once in sixty

With ten copies on eight crowded cores, `the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing`
failed 14 times in 200. In some, a starved script passed its limit of 50 ms, which is a right answer. In the others a
write ran out of time. Costly requests pass credits, and only a late answer made room scarce. A leader that was slow
to give its first answers was therefore sent minutes of work. A silence of 1.5 s now counts as lateness too.

## Before an upgrade is finalized

There are no credits then, and a shard's owner cannot tell other gateways of its room. So a gateway that forwarded had no
limit but memory. It now judges by its own forwarded requests, with the same rule as a session.

That is not enough. With credits and owners' word switched off, a quiet threefold surge completed 70% of the best
rate, and 60% for the 14 s after it, while new requests were still refused. With two nodes on each core it was 45% and
55% of a guessed rate. We suspect the extra places, which no credit then bounds, and repeats, which no slack paces.
No cluster with real nodes of 0.5.0 was measured.

## Results

These quiet runs are of all the changes above, with the work on rounds that followed. Two searches found
best rates of 26,263 and 22,533, and we took their mean. One found 22,381 for 0.5.0. So our load was 9% higher, and
may have been too high. Runs were watched for 14 s, and have one figure each unless more are given. No answer was wrong.

| Story | Now | 0.5.0 |
|---|---|---|
| Three times: share completed | 91%, 77%, 74% | 88%, 88%, 77% |
| Share while the backlog drained | 98%, 85%, 80% | 111%, 91%, 96% |
| New requests refused a second, from 3 s after it | up to 4,000 | 19,000 to 28,000 |
| Repeats | 361,000 to 461,000 | 3.7 to 4.2 million |
| Slowest write | 38 to 39 s | 21 to 24 s |
| 1.5 times: share, and last bad second | 97%, 9 s | |
| Three times with four connections, `BATCH`, and 256 shards with TLS | 99%, 63%, 79% | |
| Death at 70%: refusals and slowest write | 24,100, 9.4 s | |
| Death at 85%: last bad second | 4 s | over 14 s |
| Restart at 85%: last bad second | over 14 s | over 14 s |
| A leader at 40%: share completed, of 70% offered, and last bad second | 48%, 1 s | |
| Home reads that were local at 70%, and over a run with a surge | 95%, 33% | |

At 19,520 writes a second, the death at 70% had refused nothing in three runs, with slowest writes of 1.9 to 2.7 s. The
successor leads every shard on one core, so this story turns on the rate. The tenfold surge and the lapse ran out of time.

**The targets for surges are still missed.** As many writes a second are completed as on 0.5.0, and far fewer new requests
are refused afterwards. But some second is bad for as long as the debt lasts, and the oldest repeats wait longer. The
busiest leader's core also serves 30% of all clients, and refuses their repeats. Next we would serve repeats by age, and
move shards to the three regions that lead nothing.
