# Four times more data than memory

Two 8-core machines in each of five regions, 17 million players in 51 million keys, 32 shards, all
led from us-east. A node holds 12.75 GB of keys and values, which take 17 to 21 GB of its disk. Its
control group allows it 3.0 GB with its page cache, and `memory_mb = 2000`. Each region's generator
has a 2-core machine of its own. Every server pinged every region 50 times a second meanwhile.
Figures are ms over the floor, from single runs at e2be4e5.

**We chose the machines.** Of three servers and two generators a region, we dropped the one whose
timers were latest in a 12 s probe. The links were 1 to 2 ms shorter than the topology's at their
best, and the hop from generator to gateway, which the floor does not count, took 1.5 to 2.

| 15 minutes | p50 | p99 | ping, p99 | each store wrote |
|---|---|---|---|---|
| 10,000/s; an earlier build on other machines, generators on the servers | 4.6 to 6.5 | 35 to 48 | 16 to 25 | 6 to 19 GB |
| 10,000/s | 6.0, 5.1, 5.3, 6.5, 4.6 | 24, 20, 24, **35**, 20 | 7 | 10 to 23 GB |
| 5,000/s, straight after | 5.7, 5.1, 5.2, 6.0, 4.8 | **36, 52, 33, 84**, 19 | 10 | 3 to 8 GB |

Nothing was refused, and no answer was wrong. Both of the later runs had the longer slots of the
table below. **Half the rate was worse**: twice, for about 10 and 25 s, one leader's host took 4 to
5 of its 8 cores, and that is more than a hundredth of the run. In a usual second asia was 12 to 23
over.

## What the tail is made of

Asia suffers most because the leaders are exactly at its floor, so it alone sees all of their time.
With almost no data, at 5,000/s, p99 was 13 to 17.

**It is not compaction.** Asia's p99 in a usual second of the run at 10,000/s, by what the two
leaders were doing:

| Cores that its host took from either leader | neither compacting | one compacting |
|---|---|---|
| under 0.3 | 13 (16 seconds) | 15 (277) |
| 0.3 to 1 | 20 (27) | 21 (278) |
| over 1 | 32 (117) | 34 (185) |

**Nor is it the disk**, which answers a read in 0.1 to 0.3 ms. In a 5 s scheduler trace of a leader,
its shard threads were blocked for 2 ms in all.

**It is wake-ups.** Three requests in four miss the leader's caches, and each miss wakes a warming
thread, which sleeps on the disk, wakes, and wakes the shard's thread. In that trace the warming
threads spent 1.7 s on the disk and 5.6 s waiting for a core, up to 16 ms at a time, on a machine
that was half idle. On the other leader, whose host was busier, they waited seven times as long as
they ran. An idle virtual core has to be given back by the host before it can run anything, which
the kernel counts as stolen time: on an idle machine, timers alone made it up to 1.3 cores.

## Remedies

| At 10,000/s | asia's p99 | ping, p99 | |
|---|---|---|---|
| Default slots, first minute of a load | 31 | 5 | |
| Slots of 600, 500 and 1000 µs and `batch_delay_us = 10000`, first minute after a restart | 36, and 13 to 20 in a usual second after the first ten | 5 | A tenth to a fifth fewer packets. Kept for the long runs, though no gain is shown. |
| Three ways in turn, 10 s each, four times over; a usual second: cores left to sleep | 46; others 9 to 22 | 4 to 23 | |
| idle cores poll for 1 ms (`haltpoll`) | 36; others 21 to 31 | 12 to 24 | Worse for most |
| an idle-priority loop on every core | 74; others 35 to 47 | 19 to 32 | Worse |

Keeping cores awake did take the stolen time of the worst machines from over 2 cores to 0.6. But
*every* machine then lost 0.6 and answered pings 20 ms late, so we take it that the host enforces a
quota a little under the 8 cores. That matters [at 600,000/s](forty-machines.md).

A quieter host for the two leaders is what would meet the target: in the seconds when both had one,
asia was 13 to 15 over. The 12 s probe did not foretell which would.

Not built: reading on the shard's own thread when the disk is this quick. It would save two of the
three wake-ups, but stop the shard whenever the disk has one of [its stalls](disk-stalls.md).

## Restarts

All ten killed at once and the page cache dropped: ready after 1.6 to 1.8 s. Killed after some
minutes of load, cache kept: 3.0 to 3.3 s. Killed after both long runs, cache dropped: 2.5 to 2.8 s
for eight. Our script started the last two when it had stopped the others again, so those had no
majority to become ready with.

Dropping 15 GB of page cache made pings 30 to 150 ms late at p99 for half a minute, on machines with
no load too. We suppose that the host was taking the freed memory back. Wait that out before
measuring.

## At the peak rate

The runs above were at a fifteenth of a node's peak load. These give each node what it would have
among forty with 100 million keys: five 8-core machines, 12.5 million keys (6.3 GB) on each, and a
control group of 3.1 GB with the page cache. Tokens last ten minutes, and 1% of requests are for
cold players. We could not afford the same run on forty.

    scripts/trial --rate 75000 --preload 4175000 --set 'memory_mb = 1565' --set 'once_ttl_s = 600' \
      ... -- --preloaded trial --players 525000 --cold-players 3650000

**It did not hold 75,000 writes/s.** The cold players were not the reason. The *active* players'
cells are 550 MB on a leading node, and its leaders' caches had 88 MB. So the disk was asked 15,000
times a second, and each miss runs its command three times. A profile showed three things that we
could mend:

- A node's cache memory was divided among all its shards, but only leaders keep a cache. Now a
  thread's leaders borrow their followers' part, which doubles it.
- A command went on reading the store after its first miss, though its outcome is thrown away.
- Every read asks the filter of each newly flushed file, and by their sizes about forty had piled
  up. A compaction that collects garbage was reading large values one at a time. It now reads ahead,
  and we counted 3 to 12 such files.

| At 75,000 writes/s offered, one run each | Completed a second | Refused | |
|---|---|---|---|
| Before | 58,000 | from the first minute | Leaders were scattered over four regions. We stopped the run. |
| **Those three changes** (22cadea) | 73,500 | 3.8% | It held for 36 s, until compaction began. |
| Also compaction at nice 5, and after four files in place of eight | 72,000 | 13% | Compaction took 0.7 cores in place of 0.4 to 0.6. Dropped. |

We did not measure the three apart. A leading node is then simply out of cores, with 6.2 to 6.8 of
its 8 busy. It calls itself slow and hands its shards to nodes with cold caches, which does not
help.

**Fifteen minutes at 50,000 writes/s**, with those changes. Latencies are in ms over the floor, from
the best region to the worst.

| Minutes | p50 | p99 in the median second | Refused | us-east's memory and disk at the end | Cores warming its cache |
|---|---|---|---|---|---|
| 0 to 5 | 6 to 12 | 26 to 50 | none | 1.7 and 16.1 GB | 0.5 |
| 5 to 10 | 7 to 18 | 36 to 72 | none | 1.9 and 17.6 GB | 0.9 |
| 10 to 15 | 33 to 75 | 161 to 201 | 0.24% | 2.1 and 18.8 GB | 1.2 |

No answer was wrong. Cold players' writes were 7 to 14 ms over the floor at the median, and 330 to
390 at p99. Memory levels off after the twelfth minute, when tokens have begun to expire, but a
third above the budget. What the process takes, the page cache loses, and so misses grow dearer
throughout. The disk does not quite level off, since purchases add 1.3 GB of items in five minutes.

**For 2 billion keys** a node has 190 GB of data and the same active players. What must fit is those
players, and not a share of the data: 1.1 GB of cells for a node that may come to lead all its
shards, and 0.5 GB for tokens. The default budget on a 32 GB machine gives both. That is
extrapolated, and so is the cost of compacting a store thirty times as large.

## With caches that borrow

We repeated that trial at the full 75,000 writes/s with [the new caches](cache-misses.md), and left
`memory_mb` at its default. The figures are those of the leading node in us-east, from one run each.

| Second | Caches, MB | Requests a second that waited for the disk | With no huge pages: caches | Requests that waited | Tokens, MB |
|---|---|---|---|---|---|
| 300 | 440 | 1,900 | 540 | 900 | 190 |
| 480 | 220 | 8,600 | 390 | 3,000 | 325 |
| 600 | It had handed off at second 516 | | 300 | 5,700 | 390 |
| 720 | | | 260 | 7,200 | 390 |

The first run (3a29b57) held for eight and a half minutes, where the old caches had held for 36 s.
Then tokens had taken the caches' memory. Later two nodes filled their disks and stopped, so we have
no latencies from it. The process had 1.5 GB that was neither, so we looked at
its mappings. Half of the heap was in huge pages, shared among 32 warming threads and the rest. We
had turned those off only for budgets under 1 GiB. Without them, and with two arenas for the C
library, the caches had 100 to 170 MB more. That is now done below 4 GiB (b1b0bfb). The second run
had it done from outside the program, on 9e01218. We did not measure what it costs in processor
time by itself.

**The second run refused nothing for 740 s, and then failed.** p99 in the median second was 17 to 41
ms over the floor in the first five minutes, and 27 to 78 after that. Cold players' writes were
within 3 ms of the others' at the median. In second 744 us-east stopped hearing from us-west for a
moment, and we do not know why. Two shards went to asia and back, and so lost their caches. Leaders
with cold caches and no memory for more were then slow, and handed off to nodes that were colder
still. In the last 160 s, 5% of requests were refused. No answer was wrong.

Memory levelled off at 2.0 GB from the third minute. **The disk did not.** It grew from 7 GB to 20,
and by 2.6 GB in the last five minutes. Purchases explain 2 GB of that, and never stop.

What is left to try is to make a handoff cheap for a store that is mostly on disk. The old leader
could send the names in its cache ahead, or a leader that gets its shard back could keep the cache
and apply the entries in between. A slow node should also not hand off for queues that cache misses
explain, since any other node would miss more.

**For 2 billion keys** the conclusion above stands, with measured sizes. A node that leads half of
its shards wants 0.6 GB of cache and 0.4 GB for tokens, beside 1.3 GB for all else at this budget.
The default on a 32 GB machine is several times that. The cost of a cold read and of compaction in a
store thirty times as large is extrapolated, and so is everything about forty machines with 100
million keys, which we did not run.

**One run was void.** A generator that was left over from an earlier attempt wrote to asia's players
while they were being created and during the run. The other generator rightly reported 2.9 million
wrong answers, all in asia. With one generator a region, the run above checked 137 million replies
and found none.

### Loading the players

Creating 4.2 million players took over six minutes, on machines that were nearly idle. One follower
was 25 MB behind on one shard, and stayed so. A bulk load is held while a follower loses ground, and
[a follower that is behind](catching-up.md) is sent twice what the log grows by. So each waited for
the other. The follower's extra rate should have broken the tie, but it is halved whenever a
confirmation is 5 ms late, and on these machines it stayed too low to matter. A follower is no
longer paced while a load waits for it (4c347b9). Three loads since then took 123 to 163 s.
