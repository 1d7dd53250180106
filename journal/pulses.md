# Replacing a silent leader in 0.6 s

## The problem

A write through a leader whose machine had lost power took 1.2 s at light load. The aim was 0.6 s, while a
machine that stops for 150 ms keeps its shards. A shorter timeout would not do. On 175 starved machines,
even 500 ms had let hundreds of needless elections happen.

On the reference distances, us-east dies and us-west takes over. The slowest write is asia's.

| Step, in ms | Before | Now |
|---|---|---|
| The write was on its way to the leader | 75 | 75 |
| The silence, as us-west sees it | 535 | 75 |
| Pre-votes | 140 | 140 |
| Votes | 140 | 140 |
| The view goes out, and the write comes again | 100, and 175 from sa | 0 |
| A majority has the entry, and says so | 180 | 180 |

## The design

**Pulses.** A leading node sends one every 20 ms to its followers' nodes. The patience is 190 ms from the
last. A round of pre-votes disturbs nobody, so it runs within that time, and begins after 50 ms. It
also makes a majority agree, so one bad link deposes nobody. A pulse calls it off.

**The patience is earned.** Whatever a pulse is late by, beyond 10 ms, is added, and halves every 10 s.
One stop of 150 ms makes it 330 ms. Pulses that are 18 ms late four times a second take it past the
election timeout, and then only Raft's timers count. A peer that was given up and then spoke within
1.5 s is not judged by its pulses for five minutes.

**Advance copies.** A candidate announces itself with its clock as it asks for votes, and each session
sends it its oldest 64 kB. A client on the candidate's own machine instead begins to
[hold](held-requests.md) its requests then, which would otherwise cost it one more trip.

Two small rules keep the edges cheap. A voter that has granted a pre-vote ignores a leader that wakes
after the patience has ended, or it would refuse the vote and leave nobody leading. And a voter keeps a
request for a pre-vote that came a moment before its own suspicion, since asia's comes only 10 ms after.

| Option | Verdict |
|---|---|
| Two neighbours watch each node, and report it | It needs three nodes a region, and notices no region that is cut off. The report reaches us-west no sooner than the silence does. Not built. |
| No pre-vote after a report | It gains nothing once pre-votes run within the patience, and loses their catching up. Not built. |
| A patience of twice the longest recent gap | By calculation, gaps with a heavy tail outgrow that every few minutes. A sum also counts how often they come. Not built. |
| Clients take up the candidate's view | Another candidate may win that term, with another clock, and witnesses would have recorded the wrong deadlines. Copies that change nothing in the client need one rule of safety. |
| The new leader answers what it replays | It was [tried before](failover.md). Reads on the same connections hold those replies up. |
| Voters send their votes unasked | It would gain 50 ms, and is the only way well under 0.6 s. But a restarted voter may answer only a candidate that names its run. Not built. |

## Figures

`crates/sim/examples/failover.rs` gives these means of the slowest write, in ms over 40 seeds.

| The leader | Before, on reference and random distances | Now |
|---|---|---|
| loses power | 1,197; 1,244 | 617; 779 |
| loses power after uneven pulses, which shows the copies alone | the same | 1,063; 1,215 |
| is killed | 786; 890 | 655; 858 |

On real processes, `onetrip-lab experiment leader-pause` stops the leading node at 1,000 writes a second.
All runs shared their cores with builds.

| The slowest write, in ms | us-west | eu | asia | sa | Elections after a stop of 150 ms |
|---|---|---|---|---|---|
| Crowded, but with punctual proxies | 579 | 603 | 640 | 604 | None |
| The same, under `chrt -r 1` | 559 | 603 | 654 | 628 | None |
| Starved, with proxies 21 ms late at p99 | 1,477 | 1,474 | 1,413 | 1,429 | None |

So the aim is missed by 40 to 54 ms for asia, and a starved machine falls back to the election timeout, as it should.
A surge of thirty times on four cores made each follower suspect the leader once, and caused no election.

The simulator sends no pulses, since they would be most of its events. It shows each observer's real
detector a steady series that stops, whenever a fault says so, and sometimes falsely.
