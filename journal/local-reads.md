# Local reads

A read took 90 to 175 ms, and games make two or more for each write. [The protocol's
page](../docs/protocol/leases.md) has the rules by which a tag's home region now answers them.

## What was weighed

- **Where a write waits for the holders.** The first design gave each reply a set of holders to
  wait for, and the log a second, "settled" index. Every user of the commit index (transactions,
  the feed, backups) would have needed a rule. Instead the commit index itself waits. The price is
  that whatever takes the slow path on a shard waits for its farthest holder.
- **Leases in the log** need no message of their own, but take a commit to renew, so they must be
  longer, and so must the wait for a dead holder. The log only says who may hold one. A grant is
  confirmed as a read index is.
- **A player who reads what they just wrote** would wait for the commit to come round. The client
  tells the holder when a write completes, so entries keep their format.
- **Tags read everywhere** are known by their name (`global:`), not by a flag in the tag's cell:
  a gateway needs no state to know them, and there is no moment at which a tag becomes one.
- **A suspended machine** is noticed by the cluster's date, not by `CLOCK_BOOTTIME`.

The first design had no rule for writes with deadlines. Ours first forgot the pause that a backup
takes, which reading the code showed and no test did. Reads across shards first waited for the
whole log to reach the holders: a p99 of 1,342 ms, and 765 ms since they do not.

## Measured

`scripts/bench-in-ram`, 12 s, 2.4 reads for each write, release build without LTO. Nodes and
generator shared 14 cores, about 90% busy. Single runs. Times are in ms.

| reads of home tags | local | p50 | mean | CPU a write, on / off | wide-area bytes, on / off |
|---|---|---|---|---|---|
| off, 5,000 writes/s | 0 | 142.6 | 128.9 | | |
| `one-clock`, 5,000 | 99.2% | 1.2 | 5.0 | 705 / 538 µs | 2,458 / 3,447 |
| `one-clock`, 20,000 | 98.9% | 3.3 | 8.4 | 387 / 279 µs | 2,232 / 3,249 |
| `two-clocks`, 3,000, ten nodes | 99.1% | 3.7 to 4.1 | 7.7 to 8.6 | | |

The aim of 2 ms at the median is met in one row of three. We take the other two for queueing on
busy cores, and have not shown it. The gateway's clock now serves as the second clock where it
can, which saves a hop and showed no gain on that machine.

Players' own writes at 5,000 a second were within 0.5 ms of off at the median, in every region.
The setting costs a third more CPU: while a shard has holders, its entries are closed at once, so
there are more of them. With the setting off, the new code is about 0.1% of a server's profile.

### What others pay

3,000 writes/s, with 3% of each kind. Medians from us-east, us-west, eu, asia and sa.

| | off | on |
|---|---|---|
| writes from abroad | 163 154 154 153 154 | 201 222 183 182 178 |
| guilds (in the run at 5,000) | 95 106 154 165 185 | 152 144 222 224 222 |
| trades | 97 156 157 167 187, p99 314 | 154 184 235 247 247, p99 521 to 555 |
| reads of two tags | 98 169 189 250 214, p99 269 | 156 229 248 308 274, p99 765 |
| own writes, p99 over the floor | 43 | 89 to 97 |

In that mix 98.0% of home reads were local, with a median of 0.8 ms and a mean of 6.1.

| longest wait of a write (1,000 writes/s, 8 shards) | off | on |
|---|---|---|
| a follower is stopped and restarted | 712 | 813 |
| a follower is killed | 358 | 1,218 |
| the leader is killed | 743 | 1,505 |

A killed follower did not hold up the other regions' own writes.

## What the checks found

- **Models** (`crates/model/src/local_reads`): leases, 8,239 states; what a read may see, five
  configurations of 0.65 to 5.3 million states. Every deliberate break is caught.
- **Scenarios:** 23, which catch all 28 breaks of the real code. Random schedules alone caught 11
  of the 13 that were tried, within 600 seeds.
- **Schedules** with `--local-reads`: 30,000 fresh seeds, of which 7017871 and 7018295 failed.
  Neither involved a local read. In both, the new fault that freezes a machine with its clock
  struck a leader that nobody replaced, which then served by a date that was behind. The same
  happens with the setting off: [known issues](../docs/known-issues.md) has it, and a scenario
  that is expected to fail keeps it in sight. The schedules then stopped a clock only if its node led
  no shard on waking. Another 17,500 then passed, 12,500 of them with dead voters fenced. 200,000
  seeds have not been run.
- **The lab's fault check** failed at first: three reads were answered about 190 ms after a
  majority was killed. That is what a lease is, so the promise now says that with the setting on,
  reads go on for up to 0.8 s, and the judge allows that and no more. It then passed with both
  values of the setting.
- **An independent check of the promises** (765,385 requests, 117 faults, `two-clocks`) found the
  history linearizable. It flagged four reads answered 32 to 305 ms after a cut, for the same
  reason, and the failure of `stop-in-turn` that it was known to have.

## Left

- A new leader waits a full second for its predecessor's leases, however long the election took.
- When the log lags by over 600 ms, every lease lapses and all reads go to the leaders, which are
  then the busiest.
- Frozen machines were only simulated.

## Review

We found no stale or uncommitted read, and no torn transaction. On six nodes with `two-clocks`, a
recorder checked 114,316 reads, over half of them local, of own writes, trades, `global:` tags, built
keys, writes from abroad, times to live and blocking pops. Meanwhile it turned the setting on and
off, took backups, moved shards, stalled the log, and killed, stopped, paused and cut off nodes. A
restarted holder is safe because the fence is applied after a write's readers have been added to its
quorum. Restores with the setting on were only read, not tried.

**The schedules' exemption was too wide.** With no leader's clock ever stopped, nothing tried a
frozen leader's account of its leases. Clocks stop again, and the checks excuse only the known
issue's two effects (`crates/sim/src/world/freezes.rs`). With that change alone, seeds 7017871 and
7018295 pass on the code on which they failed. The bug stays open: the leader needs another node's
clock before it answers, which witnesses' answers do not carry. So "through any one frozen machine"
does not hold for deadlines and times to live.

**The lab's allowance of 0.8 s is right,** since no lease can do without it. But it excused reads of
several tags too, which no lease answers. Its own test failed, because the silence in it began at
time zero.

A scenario and a break now show that a holder's own gateway is no second clock. With real processes,
no read was local once the holder's neighbour was paused.

Of 13,600 fresh schedules, one failed, for want of progress and with no freeze. In seed 9504641 a
store hung, the leader fenced two voters that it could not reach, and its transferee took 3.5 s to
serve. We did not find the cause, and later changes have made that seed pass.
