# Twice the best rate, with repeats

[overload.md](overload.md) ended with a window in each session, which had been tried without
repeats. With them, 0.3.0 lost up to half of its rate, and a change of leader at the peak was
answered with "the shard is overloaded".

All figures here are single runs on one machine, with the nodes of five regions on five cores
together, the generator and the proxies on nine others, and the data in memory. The best rate was
about 42,000 writes/s with as many reads. Other work kept the machine busy, and one build completed
56,000 and then 68,000 a second a minute apart. So only large differences mean anything.

| Offered | 0.3.0 completed | Now | Median of a served repeat, before and now |
|---|---|---|---|
| 46,000, after 2 s of warm-up | 24,000 | not run | |
| 90,000 for 10 s from a cold start | 34,000 | 37,000 | 660 to 1,180 ms, 300 to 460 ms |
| 72,000 for 10 s as a surge, two nodes a region | 30,000 | 44,000 | 1,140 to 1,590 ms, 250 to 310 ms |
| 90,000 for 10 s as a surge | not run | 33,000 | 230 to 330 ms |

After that last surge, with 12,000 still offered, the repeats drained in 23 s and latency was back in
the next second. No run of either version lost a connection, so the 2.1 million requests that did on
forty machines are not explained here.

The generator repeats writes and not reads, so under overload writes take some of the reads' share.
With no repeats, 90,000 offered from a cold start completed 32,000 writes and 41,000 reads a second,
and 60,000 offered completed 41,000 and 39,000. That is 91% of the requests, but 77% of the writes.

## The causes, in the order in which they showed

**We suspected resends.** They were 2% of the writes that reached leaders in the surge of the third
row, and are none now. They follow from queues of over 0.7 s, and needed no rule of their own.

**Refusals cost too much.** A write is repeated after half its age, so the nodes saw up to 13 sends
for each write that they completed. Each was parsed, built, dispatched to a worker and often
forwarded, before a session refused it. The first change moved the window to the node that reads the
command. It also sees the whole delay there, whichever queue has caused it.

**Shards began to refuse one by one.** The first real run of the new window had queues of 5 s, which
its model of one queue had not shown. Shards share threads, so whatever a limited shard gave up went
to those that were still open, and kept their delay from growing. Also, the creation of the players
had passed for a pause. Now one limited shard shortens the others' patience, and an excuse ends as
soon as all shards are calm. Refusals then began after 1.3 s instead of 3 to 5.

**Even an early refusal took 3.5 µs,** and the network threads had 47% of the processor time. Much
of that was in splitting words, reading the clock, and making and queueing a reply. `resp/glance.rs`
finds the key and the token in the unparsed input, and a run of refusals is one entry among the
replies. Those threads then had about 35%.

| Each change by itself, at 80,000 to 88,000 offered | Completed from the fifth second | Median of a served repeat, ms |
|---|---|---|
| The window at the first gateway | 52,000, on a quieter machine | 620 to 1,340 |
| Shards limit together | 30,000, 32,000 and 33,000 | 270 to 620 |
| Refusing before parsing | 77,000, in part because the machine was quicker | 180 to 260 |
| The same, and a refused connection rests for 30 ms | 56,000 | 220 to 310 |

**Resting did not pay.** It was meant to put more requests into each system call. The kernel's share
was 15.6% with it and 14.4% without, since most connections have a request or two in that time. It
was taken out.

## How long a queue to keep

The target changed every 4 s within one run at 90,000 offered, with no repeats.

| Queue | Writes/s | Median of a refusal from us-east, which waits for the replies ahead of it |
|---|---|---|
| 30 ms | 32,200 | 208 ms |
| 60 ms | 32,100 | 210 ms |
| 120 ms | 36,100 | 289 ms |

The cores were busy throughout, so a longer queue gains only by larger batches. We kept 30 ms,
because refusals are meant to be prompt too.

That had a price. With no repeats and 60,000 offered, 0.3.0 completed 29,300 a second with its long
queues, and the new code 26,700. Longer rounds give the batches back for less delay. With
`batch_interval_us` at 10 ms and at 2 ms in turn, it completed 29,900, 27,400, 34,000 and 30,800, and
refusals took about 15 ms longer. So an overloaded node now stretches its rounds by itself.

With that, three runs within a minute completed 38,900 of 44,000 offered, and then from a cold start
39,600 of 84,000 with repeats and 35,600 without. After the replies ahead of it, a refusal took 83
to 192 ms at p99 in the run with repeats, and 55 to 91 ms from its fifth second on.

## A pause or a shortage

| Sign | Verdict |
|---|---|
| More is offered than was lately carried | Not built. A node whose neighbour has died is offered twice as much, just during the pause. |
| Tolerate 3 s of queue always | Not built. Every surge would begin with 6 s of it, and with witnesses offering their records. |
| Hold commands unsent until it is clear | Not built. They would need their places in each key's order. |
| **A silence of a shard that was flowing excuses twice its length** | Built. It holds for all shards, since they share threads. |
| **The number of commands under way must grow too** | Built. A bulk load keeps it fixed. |

The distance is the quickest command of the last 5 to 10 s, so that the loss of a region during an
overload does not keep the refusals going for good. A standing queue would creep into that, so all
nodes drain it at the same moments, as BBR does.

## Old repeats

Strictly oldest first would refuse every read and every first send, so half of the places go by age.
With one entry for each name and a fixed number of turns in a tick, over 1% of the writes still
waited until the overload had ended, the slowest for 44 s. In the model the cause was mostly not
collisions, as we had guessed, but repeats that came after a tick's turns had run out. One that has
been passed over now needs no turn. In the next run, with less load after the surge, no write
took over 29 s, and those of the surge's first seconds were done well before the overload ended.

## What is still short

- Replies come in order, so a refusal behind a served write takes that write's time: 100 to 165 ms
  over the floor at the median here. After the replies ahead of it, it took 13 to 210 ms at p99,
  by region and run. Three runs were also timed from their fifth second alone, and had 6 to 48 ms.
- Nothing is refused for the first 1.3 s, and those commands wait for up to 2 or 3 s.
- Age counts only within a node. Regions get about equal shares, whatever they offer, so the repeats
  of a large far region drain last.
- The table of throttles still has 34 rows. Admission grew from 314 lines to 849, without tests.

## Review

We read the glance against the parser, refusals in blocks and after WATCH, kept places, and the queue
for a full log during a handoff, and found no wrong answer there. Four things were fixed.

- A read that was refused before it was sent left `CLIENT CACHING NO` for the next read, which the
  client then cached for good.
- `redis-cli --pipe` with 200,000 ZADDs to one key, on a crowded machine, had over 60,000 refused as
  overload in both runs, where 0.3.0 refused none in one. Its own queue had stood for 8 s. A queue
  that is nearly all one connection's may now stand.
- Local reads counted as failures. So 4 s of them after a busy time passed for a cut, and the shard
  stayed limited until its next write.
- A node whose clients left during a cut counted as overloaded until they came back.

Three ways to lose part of such a load are left. With `memory_mb = 1024` the shard's log fills, and
27,000 to 80,000 of those ZADDs were refused (0.3.0: 46,000 and 61,000). About 20,000 ran out of
time, which counts from their arrival in the socket. And several loaders at one node can still be
limited, which we did not try. So can one whose number of commands under way keeps changing: a first
model of the load, which sent a burst and then a fixed rate, was still refused after the fix.

After the fix, 200,000 ZADDs passed twice, though in too short a time to prove it. Of 600,000 with
the default memory, none was refused as overload, but 152,000 found the log full. Beside it 0.3.0
refused 20,000. That is one run. The leader says that it is full even when it keeps the write, and
the gateway then refuses the pipeline where it could make it wait.

So a session now refuses for a full log only once the leader has logged nothing of its own for a
second. With eight clusters of five regions side by side, and one `--pipe` from eu into one shard of
each, these were refused:

| Load | Before | After |
|---|---|---|
| 600,000 ZADDs | 175,770 | 0 |
| The same with `memory_mb = 1024` | 268,960 | 0 |
| 200,000 SETs of 2 kB | 94,147 | 0 |

With `memory_mb = 1024`, neither build had finished the SETs when we stopped it after 80 s.
