# Ageing a small cluster

`scripts/ageing-run` asks whether anything grows without end. It runs three regions on a real disk,
with `memory_mb = 256`, `log_mb = 64` and `once_ttl_s = 60`. Eighteen clients use 1,080 players'
strings, hashes, sets and sorted sets, with values of up to 400 kB, trades across shards, and
sessions that expire. Every write is under `ONCE`, and every answer is known beforehand.

Each cycle of five minutes has 200 s of load and 100 s of quiet. During the load us-west's node is
killed or stopped, and restarted, and a new node takes half of us-east's shards and gives them back.
The other two nodes never restart.

## Fifty minutes at f25aecf

All 2,058,317 answers were right, no node stopped, and `onetrip verify` passed. The machine was
crowded. These are the medians of each third of the run, with the highest sample in brackets.

| | us-east, which leads | eu | us-west, which restarts |
|---|---|---|---|
| Memory, MB | 150, 160, 173 (188) | 110, 118, 131 (144) | 99, 103, 102 (114) |
| Descriptors | 222, 227, 224 (260) | 208, 211, 209 (256) | 208, 209, 210 (236) |
| Threads | 28, 28, 28 (35) | 28, 28, 28 (33) | 28, 28, 28 (37) |
| Files | 65, 69, 67 (86) | 68, 69, 67 (81) | 69, 70, 70 (83) |
| Log, MB | 75, 76, 77 (82) | 70, 72, 73 (76) | 71, 73, 73 (77) |
| Store, MB | 48, 56, 56 (108) | 66, 68, 62 (102) | 64, 64, 58 (114) |

Descriptors, threads, files and the store were level. The log was level too, but above the 72 MB
that it may take, which is [H111](bugs/H111-large-batches-exceed-log-mb.md). Memory needs a closer look.
These are its medians in each cycle:

| Cycle | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| us-east | 142 | 151 | 154 | 152 | 159 | 166 | 161 | 170 | 173 | 174 |
| eu | 96 | 112 | 114 | 116 | 116 | 133 | 132 | 130 | 130 | 131 |

**eu rose in one step,** and was level for the last 25 minutes. The C library's heap, which RocksDB
uses, then had 37 MB. **us-east was still rising.** Most of it was in our own heap, and we take it
that its caches were borrowing, as they might until the process had 192 MB. We did not prove that.
The script let both pass, so we have since halved what it allows memory to rise by.

## With the fixes of H111 and S95

A node this small now [lends its caches nothing](bugs/S95-long-reads-exceed-a-small-budget.md). We
had time for only six cycles, in which all 1,222,225 answers were right. The log never took more
than 72 MB, and the other figures were level as before. Memory was level from the third cycle:

| Cycle | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| us-east | 133 | 147 | 149 | 152 | 150 | 151 |
| eu | 82 | 102 | 107 | 106 | 108 | 107 |

One node alone also took the same kind of load at about ten times the pace, with no pauses. Over
1.7 million answers it had between 139 and 155 MB, with no trend: 145 at the first sample and 143 at
the last. The C library held 55 MB in the end, of which 33 were in use.

## Fifty minutes at fbc19ba

All 2,137,790 answers were right, and no node stopped. Descriptors, threads, files, the log and the
store were level. **The script failed, because eu's memory rose.** It went from 105 to 139 MB within
one minute of the ninth cycle, when the machine was at its most crowded, and was level before and
after. It made a step to the same height at f25aecf. The cause is below. us-east's memory
was within the script's limit, but also rose a little at the end.

| Cycle | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| us-east | 134 | 144 | 150 | 151 | 148 | 150 | 149 | 152 | 154 | 158 |
| eu | 80 | 96 | 101 | 104 | 104 | 104 | 104 | 105 | 135 | 134 |

## A follower that has led once has a leader's memory

The step is the first time that eu leads. We made us-east slow for 30 s in each cycle, so that eu
took its shards and gave them back, and sampled eu's count of executed writes beside its memory. It
went from 102 to 135 MB in the 16 s in which it first ran writes, and stayed near that. A leader
fills caches that a follower never uses. In the failed run, we infer that the crowded machine had
made us-east hand off, since that run did not record who led.

Leading again and again adds little more. This run of 8c82cee took 51 minutes, with such a change of
leaders every 140 s. All 2,488,907 answers were right, and the script's limits held. These are the
medians of each five minutes:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| us-east | 120 | 148 | 154 | 155 | 160 | 162 | 166 | 163 | 164 | 165 |
| eu | 107 | 129 | 137 | 139 | 150 | 147 | 144 | 149 | 151 | 152 |

The C library's heap was level from the 15th minute, at about 50 MB, and our own from the 25th, at
about 88 MB on us-east and 77 on eu. The script is unchanged, so it still fails if a steady node
first leads late in a run. It passed for 50 minutes at 04b04c3, with 1,794,790 answers, in a run in
which eu hardly led.

## Fifty minutes at ad849f5

The unchanged script passed, with 2,122,576 right answers. In the three thirds, us-east's memory had
medians of 144, 150 and 153 MB, eu's 104, 108 and 109, and us-west's 88, 90 and 91.
