# The simulator

The real node, replica, client, coordinator and command code run on one thread, over a simulated
network, disk and clock.

    cargo run --profile sim -p onetrip-sim -- run --seeds 10000 [--first N] [--hostile] [--restless] [--harsh] [--flushes]
    cargo run --profile sim -p onetrip-sim -- replay SEED        # every message, save and answer
    cargo run --profile sim -p onetrip-sim -- breaks             # each safety rule broken in turn

A seed names a schedule only for one commit: any change in the code's timing changes what follows.
So each bug gets a scenario (`crates/sim/scenarios/`) or a unit test, never a seed, as its
regression test.

## What a schedule is
A seed draws a cluster (1, 3, 5 or 7 regions, 1 to 3 shards, distances, a write path, and bounds as
tiny as one write to an entry or a 1,500-byte tail), a subset of the faults, and a subset of the
request shapes. The nodes found the cluster themselves. Up to 300 operations meet 2 to 7 s of
faults. Then all heals, and the cluster must settle unaided: every call answered, every region
voting, witnesses empty, no lock left, every store at one index. Then the record is checked.

Many faults wait for a cue instead of a time: a fast completion, a new leader's question about
records, a staged snapshot, the end of a replacement. The heaviest one stalls the log, lets fast
writes pile up, and strikes the leader just after one.

## The oracle
It sees only what clients sent and were told. Options:

- **A general linearizability search.** Not built. An outage leaves dozens of UNKNOWN writes on one
  key, which may land in any order, and multi-key commands tie keys together. The small version of
  it below showed what that would have cost.
- **Take the order from the committed log.** Cheap, but it trusts the protocol, and a transaction
  has no one place there.
- **Values that tell their own order** (chosen). Most keys are only appended to, each write adding
  its own number. The last value is then the order of all writes, and each reply says how many it
  saw. With real time and pipelines that is a graph, and the history is strictly serializable if it
  has no cycle. No search, and the failure prints as a sentence.

Keys that are overwritten and expire cannot be checked that way, and took three tries:

1. A memoised search over operations. It ran for nine minutes within the first 3,000 seeds, trying
   subsets of unanswered writes.
2. The same, with writes that nobody saw reduced to a count of excuses for a value's vanishing. That
   passed 200,000 seeds in a row, but gave up at a million positions on a later one: concurrent
   writes that all found the key absent fit in any order.
3. Operations are strung into runs by the values that they saw, and a run that harms no other is
   placed without trying the alternatives. Side by side with the second on about 31,000 histories,
   two thirds of them with a rule broken, it always finished, and rejected all 684 that the second
   rejected and 2 more. A search that gives up still fails the schedule.

## Does it bite?
`breaks` counts only a wrong answer or differing replicas. A failed assertion or a hang would not
show that the oracle works. At 3084635, all 49 breaks are caught by a scenario, and 46 also by
random schedules: 37 within 100 seeds, the last at seed 1,691.

Three escape 20,000 random schedules, so **random runs say little about these rules**, and their
scenarios matter: `ListBeforeNewTerm`, `SwapWithoutPause` and `CountAnyReplica`. Each needs several
particular messages lost within one round trip.

Two breaks showed gaps the first time. `ReadWithoutQuorum` survived 4,000 seeds, since a cut-off
leader steps down about when its successor is elected; a fault that freezes the leader and strands
it with a client then caught it at seed 147. `DirectAckLastIndex` as first written changed almost
nothing, because a follower tells only the clients of entries that it has just appended. It now
reports its last index on heartbeats.

## Results
Bugs are in [bugs.md](bugs.md). The worst, a lost write on a one-node cluster, came from giving one
seed in twenty a single region. Five or three regions have not yet lost a write.

At 3084635, seeds 0 to 199,999 pass, and so do 20,000 with a hostile client (41 million messages).
The first took 340 s on ten threads of a busy machine, or 16 ms of CPU a schedule. The profile is
flat: memmove 10%, the event queue 9%. The next 100,000 seeds found one more livelock, in
handoffs. With that fixed (f44f50f), seeds 300,000 to 449,999 pass. The table is for the first
200,000.

| reached | total | in schedules |
|---|---|---|
| fast writes | 2,506,808 | 83% |
| writes recovered from witnesses | 1,276,240 | 64% |
| elections | 1,025,621 | 100% |
| crashes | 847,385 | 85% |
| snapshots installed | 1,200,801 | 77% |
| disks wiped | 85,750 | 30% |
| disks rolled back | 26,156 | 12% |
| replicas retired by a move | 54,716 | 17% |
| requests across shards, or queued behind one | 5,377,929 | 32% |

## Restless schedules
Once leaders passed their term on, an ordinary schedule had about one handoff, and no clock wrong
enough to expire an abort's record. `--restless` adds a stream of handoffs, moves and clocks that
are two hours off. It is an option, so that the ordinary schedules keep their calm stretches, in
which writes are fast.

At f1f47bf, 100,000 of them from seed 940,000,000 pass:

| reached | total | in schedules |
|---|---|---|
| terms inherited | 652,640 | 92% |
| by a replica that had passed the same term on | 331,457 | 50% |
| writes served during replay | 1,871,968 | 66% |
| views in which an incoming voter counts | 290,254 | 83% |
| candidates given entries | 180,138 | 62% |
| decisions refused by the horizon | 2,180 | 0.5% |

Of 150,000 earlier ones, none gave a wrong answer, and two did not settle. One was a bug
([bugs.md](bugs.md), a slow clock). The other stayed open for a while, and 3 of 300,000 later ones
were like it, so about one in 100,000 failed this way: the log could carry 300 bytes a round trip,
450 entries were queued in it, and it was still draining steadily when the ending's four tries ran
out.

We looked for a fault in the system. A server's window is at least 512 KB, so it never carries so
little. It can hold a tail of a hundred windows or more, and is then as slow to drain, which
PROMISES.md allows for. Tying the two together would have meant either more in flight than the link
has room for, or refusing writes early in a stall, which is when the fast path is worth most.
Neither was built.

Then we traced one, seed 3219011123. A new leader logs some 270 writes that had waited six seconds
for it, from a gateway that has just died. The window is one byte, so each round trip of 175 ms
carries one message of one or two entries, and only three voters are left, so nothing can be fast.
The ending's writes come behind that backlog, of which 79 KB remain when it gives up. A change of
timing makes another schedule of a seed, which would pass by luck, so each remedy was switched on
only once the backlog was logged:

| Remedy | The seed | Why it was not kept |
|---|---|---|
| A floor under the window: 512, 800, 1,200, 1,600 or 2,000 bytes | fails | |
| 2,400 or 3,200 bytes | passes | No server would notice it, and it is above both of the simulator's small windows. It would only take them out of the test. |
| A window of at least 1/128, 1/64 or 1/32 of the tail | fails | |
| 1/16 of the tail | passes | A server's longest tail would put twice its widest window in flight, just when the link is struggling. Overflowing that is what the window [was made to stop](leader-under-load.md). |

Joining entries would not help, since the window counts bytes and the smallest message already
exceeds it. Letting other gateways' writes pass a backlog would, but the leader would have to hold
that backlog out of its log, and so slow every failover for the sake of a gateway that has died.
That was not built.

For a while (aea9aef) a try did not count while the backlog was shrinking. That made the check more
lenient, so we took it back.

Seed 4200077128 was a second form of it. A new leader replayed 240 records that nobody waited for,
half a window to a round trip, which with a one-byte window is one record. After 60 s it had not
logged its barrier, and so had not replaced two wiped voters either.

All the remedies above widen the window. What was kept leaves it alone, and uses the one message by
which it may always be exceeded: **while a follower has a backlog, each message may be as large as
all that it has confirmed of it**, up to 256 KB. Rounds of replay grow likewise. A backlog then
takes a number of round trips that is logarithmic up to that size, whatever the settings. Small
windows still bind at the start of every burst and after every rejection, so the simulator loses no
case. A server's messages were 256 KB already, so it behaves as before. Both seeds now pass, but
they are other schedules by then and prove nothing; `crates/sim/tests/backlog.rs` has a story for
each, and both failed before.

## Hardships
A review patched the simulator to draw what it never had. Each of these is now drawn for some
ordinary schedules, and for many under `--harsh` (`crates/sim/src/hardships.rs`).

| | ordinary | `--harsh` |
|---|---|---|
| Seven regions | 10% | 40% |
| Each replica and gateway draws its own settings at each start, the election timeout included | 15% | 50% |
| Tiny inner bounds, and keys whose hashes collide | 30% | 80% |
| Scripts postponed as on a busy thread | 20% | 50% |
| Messages repeated, and up to 15 s late | 5% | 30% |
| Ten times the requests, up to 1,500 | 2% | 25% |
| Half a minute of faults, with outages of up to 18 s | 1% | 15% |

The patch had edited constants. They are now the fields of `protocol::bounds::Bounds`, so the
simulator runs the code that is shipped, with both the tiny values and the real ones. The patch also
gave dense and long schedules a window of at least 20 KB; we keep the one-byte window in them. Tiny
bounds reached the leader's refusal of long pipelined reads for the first time, so the recorder
learned that a read may be answered `TRYAGAIN`.

The first 25,000 harsh schedules gave no wrong answer, and twelve did not settle. The review did not
keep the seeds of its own thirty, so we cannot say that these are all of its causes.

| Cause | Remedy |
|---|---|
| A follower with a smaller `tail_bytes` than its leader took one message in each round of probing, because it counted uncommitted entries as a sign of a slow disk. | Only entries that wait for the store count. |
| Pipelined reads were logged with replies that were below the limit of a long read, but larger than the whole log. | That limit is at most a quarter of the log. |
| Up to 767 writes of about 1 KB were queued for a log with room for 1,500 bytes. It was full nearly all the time, and carried two writes a round trip. | **The test was changed**, as below. |

The last is arithmetic rather than a fault: the bound allows one log's worth of writes to a round
trip, and that queue was several hundred logs long. A server's gateways each queue less than one. So
a schedule of 1,500 operations now draws either a log of 37,500 bytes at least (five times the
operations, each five times as long), or gateways that queue 32 requests at most. Schedules of 300
operations keep both extremes together, and no check or time limit changed.

## Schedules that outlive their bootstrap nodes
One schedule in 25 replaces and destroys all bootstrap nodes but one, among its other faults, and
then wipes that one. Of 40,000 schedules, 743 got that far. With the
[fix](old-disks.md#outliving-the-bootstrap-nodes) undone, 16 of the first 1,000 fail to settle.

## Scenarios that lost their point
A scenario that is timed by `wait` can go on passing after a change has moved the moment that it was
about. We ran every scenario under every break, before and after the pause was removed, and undid by
hand eight fixes that have no break. Four no longer caught anything, and do again:
`recovery_asks_for_the_last_barriers_term` (the break missed the question that now goes with a
vote), `replaced_voter_that_is_elected_steps_down`, `incoming_voter_is_needed_beside_the_old_one`
and `snapshot_frees_witness_records`. `breaks` alone did not show it, since it is content with any
one catch.

## Where the simulator was wrong

The operator who ends a node's wait for a destroyed peer was timed from the start of each wait of
the ending. If all of those were short, the operator never came, and a wait that PROMISES.md allows
was reported as a cluster that does not settle (seeds 1551 and 22318). The five seconds now count
from when the node began to wait.

`ReplayAgrees` also objected when a first run wrote a token that a transaction had claimed, and its
replay came after the claim had gone (seed 4126390). Only the replay starts the token's timer, since
the end of the claim would have started it after the first run. The comparison now allows for that,
and only for a claimed token.
- It called a run of a million events endless. One with a write to each entry and reordered links
  resent its window so often that it took 1.4 million, and then passed. Ignoring stale rejections
  saved under 1% of them and was dropped. The guard is now 20 million.
- It refused an EXEC that failed on an unchanged key. A watch of a missing key lapses after ten
  minutes, as documented, and a clock had jumped further than that. That one case is now allowed.
- It retried a refused request at once and gave up after three tries, which no backing-off client
  could meet. It now tries four times, 1.1 s apart.
- A node that was asked to stop and had nobody to hand over to never stopped, though the server does
  after 8 s.

## What it does not cover
- The server's threads, RocksDB, raft-engine, the transport and the Redis parser. It models their
  contract; `onetrip-lab check` runs them.
- Corrupt bytes, failed fsyncs and backups.
- An old disk within the window that cannot be detected, and the loss of a majority of disks. It
  stays out of both.
- Changes of the cluster map are handed to a node, not written through the store.
- Speed. It did show pipelined transactions from four gateways on a few shared keys finishing only
  about ten a second on a calm network. One of the waits involved has been shortened since, and that
  case has not been measured again.

## A change of map that no operator could make
One schedule of 1,750,000 (seed 3118068465 at 7d64a0e) never settled. A bootstrap node that was cut
off had two others replaced before any shard had had a leader, noted that its cluster had grown, and
was wiped; so nobody might found again. A real change of map is a write to the store, and cannot
come that early. The simulator's now waits for a first leader too. No limit or check was changed.

## A check that never ended

One of the 20,000 schedules from seed 9900000 ran for ten minutes, until we stopped it. The protocol
was not at fault. The check of replays asked whether every write that a write follows could have
been acknowledged, by a recursion that visited each once for every path to it. It now visits each
once. The same 20,000 schedules then passed in 20 s, and the first 1,500 seeds compare the same 909
replays as before.

## Monotonic clocks that are a fifth slow

At 5e7d773, and at b551501 too, `run --forgetful --first 29034602 --seeds 1` fails `Serializable`: a
read that was sent at 6.871 s saw a key whose time had ended at 6.476 s. No write was lost, and the
schedule's old disks play no part.

1. Three regions of seven were cut off from 1.9 s to 7.2 s. They had four of the eight nodes, so the
   others went on serving, but heard no majority's clocks.
2. Node 4 last confirmed its date at 3.3 s, and its monotonic clock ran 19% slow. Once its two
   clocks were half a second apart, it went by the monotonic one, as [it
   should](../docs/protocol/time.md). At 6.868 s its date was 686 ms behind.
3. A gateway took that date, and so dated the read 6.174 s.
4. The leader had died. Its successor replayed the read by the date in the request, as it must.

The schedule is outside PROMISES.md, which assumes that monotonic clocks run at the right speed. The
date also stayed within the 2 s that are promised beside wrong clocks. But the oracle allows those
2 s only once a *wall* clock has been wrong, and here it allowed nothing. A clock that is out by 50
parts in a million would need nearly three hours without a majority of the nodes to drift half a
second.

Nothing was changed then. A node cannot tell a slow monotonic clock from a wall
clock that creeps, and must not follow the latter
([H746](bugs/H746-drifting-monotonic-clocks-lose-the-date.md)). It could let exactly half of the nodes
confirm its date, as one without a date does. That would cover this seed alone.
[Counting one clock for each region](frozen-machines.md#one-clock-for-each-region) later closed the
whole class.

## The last sweeps with old disks

All used `--forgetful`, and a quarter of each was harsh and restless. None lost a write.

| Commit | Schedules | Failed |
|---|---|---|
| 153d971 | 50,000 | 26202478, which is [H755](../docs/known-issues.md) |
| 4c08433 | 60,000 | None |
| 9c18509 | 200,000 | 28050890 (H865, since fixed), 28204951 (H755) and 28231848 (H875) |
| 5e7d773 | 60,000 | 29034602, as above |

So no sweep of 200,000 has passed without a failure.

## The sweeps before 0.5.0

At 6d1631d we ran 200,000 schedules with `--forgetful` and as many with `--local-reads`, from seed
41000000. None lost a write. All of the second kind passed, and four of the first kind failed.

| Seed | What happened | Outcome |
|---|---|---|
| 41019317 | A leader was frozen for 1.7 s. One of the other two regions was cut off, and the other restarted meanwhile. The leader woke with its old time, and ran an overdue write. | This is the third case that [cannot be closed](frozen-machines.md#what-cannot-be-closed). That seed was a test that was expected to fail, until a change of the protocol gave it another story. A scripted story of the second case has taken its place. We could not script the third: a restarted partner forced a new term each time. |
| 41108687 | A write was replayed behind a lock, after its deadline. | [W3640](bugs/W3640-replay-behind-a-lock-is-late-for-its-holder.md), which is open. |
| 41135548 | After a cut of 5 s, with monotonic clocks up to a fifth out, a leader's date was 0.4 s ahead. A key expired 0.2 s early. | This is outside the assumption that those clocks run at the right speed, [as above](#monotonic-clocks-that-are-a-fifth-slow). We left the oracle as strict as it is. |
| 41153993 | A node gave up an old disk, and a copy of the same disk was put back again. The node rightly gave that up too, but the simulator had forgotten how far the disk had got, and called it sound. | The simulator now takes that from the peers. |

At 65479cc, we ran 20,000 more with each option, from seed 42000000, and three failed.
All three fail at 6d1631d too, and none lost a write.

| Seed | What happened | Outcome |
|---|---|---|
| 42003117 | After a cut of 8 s, with monotonic clocks up to a fifth out, a key expired under 0.2 s early. | We take it for the same case as 41135548, and did not look at the leader's date. |
| 42008261 | A disk had gone back to before its first write. The simulator then gave it a later copy, with replicas and yet an LSN of 0, and the node created them again. | No real disk is like that. The simulator no longer makes one. |
| 42010763 | With `--local-reads`, a log's tail of 1,500 bytes and one entry in flight, a client still had 138 requests under way a minute after the faults. | The shard was working them off at about ten a second. It is slow and not stuck, and we changed nothing. |
