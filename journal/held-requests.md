# What the holding of requests costs

## The problem

A machine that wakes from a freeze has an old time. So since 0.5.0 a client [holds a request
back](frozen-machines.md#a-leader-that-has-heard-nobody) from its own machine's replica until a
majority has answered a probe. That had three costs, which we found only after the release.

1. A write and its read sent 2,930 bytes between regions, where they had sent 2,520. A near leader's
   abridged entry reached the own witness before the held record did. The witness then asked for whole
   entries, and got them for up to 16 s.
2. Every script was held from its witness, since any script may give a time to live.
3. Through the leaders' own node, whatever needs the log took two round trips: 186 ms in place of 95.

## The bytes

The own witness is now shown a held write at once. It keeps the bytes beside the requests that it has
refused, which are never saved, confirmed or listed. They serve only to restore an entry, whose hash is
checked. The message is a `Write` that asks for neither a record nor a run, and never leaves the process.

Side by side at 25,000 writes a second on 8 shards, 0.5.0 sent 3,058 bytes and missed 167 records, and
0.6.0 sent 2,554 and missed none. A machine that is very busy still misses a few, since a record can be
over 30 ms late for other reasons.

## Scripts

| Option | Result |
|---|---|
| Take every script to give no time to live, and order those that do. | A rate limiter or a lock, which are the commonest scripts, would lose the fast path. Not built. |
| Have the client learn it for each script from the leader's answers. | A new leader must know what the client assumed, so it needs a flag in the request, and a table in each gateway. Not built. |
| A script *announces* a time to live if its text or a short argument has `EXPIRE`, or a word that ends in `EX` or `PX`. | Client, witness, leader and replay all work that out from the request alone. Kept. |

A script that gives one all the same, by building the command's name, completes by the ordered path
only. So no replay needs it, and none runs it. `crates/model/src/frozen_witness.rs` needs both rules.
A function's source is not in its request, so `FCALL` is held as before.

We did not let a witness's `Recorded` release the hold in place of a probe's answer. A prototype saved
0.4 of a write's 1.8 probes that way. But `Recorded` follows the witness's sync, and the own sync would
then follow that one, where the two now overlap. That adds a sync to every write in the leaders' region,
and a whole tick to one that a witness refuses.

## Reads across shards

An `MGET` of several players waits for a commit in each shard, so it took two trips. It now runs at
once, and the client decides afterwards whether to believe it.

Our first rule was to believe it unless the probe's answers set the clock forward. The model refuted
that in twelve steps. An answer that is held up for as long as the freeze lasted shows no freeze. A held
request does not mind, since it runs by the clock as it is after the answer. An early run is out by up
to the time that the answer took. So that must be under four fifths of the deadlines' margin, which is
200 ms by default. A later answer has the read run again, and reads are held until answers are prompt.

So are they after a freeze has spoilt one. At first that read ran early again, and seed 7100140 with
`--forgetful` never settled: its clocks differed by a tenth, so a peer set the gateway's forward in every
round trip. The read began anew each time, never timed out, and logged an entry for each try.

From us-east, an `MGET` of 20 players took 96 ms where it had taken 186. Plain reads are still held.
They take one trip either way, and a held one is exact.

## Why writes still take two trips

A contended write, a script that asks `TIME` and a trade still take 184 to 188 ms there.

To complete in one trip, a write must be on a majority's disks half a trip after it began, and nothing
sent since can have come back by then. So the leader cannot know that its time is right. Take five
regions, and a leader that logs a new save of its own gateway and then an old one from its socket.

- In one run nobody was frozen. Followers 1 and 4 took both entries, and both saves completed. Then the
  leader and follower 4 died.
- In the other the leader and follower 1 had been frozen, and the old save was long overdue. Follower 1
  took both entries, and nobody else did. Then the leader and follower 4 died.

Followers 1 to 3 are alike in both runs, if follower 1 was frozen just after the first. They must keep
the entries in one, and drop them in the other. So no rule that commits on a bare majority's word, and
recovers from any majority, can bear [two machines that are frozen
together](bugs/D2500-frozen-peer-vouches-for-a-frozen-leader.md). These designs give something else up.

| Design | What it costs |
|---|---|
| The own write runs at once. Others' writes on its keys wait until a majority has answered. | The wait only moves, from the region with the lowest floor to those with the highest. It cannot help `TIME` or a key with a time to live, and a new leader would need a cutoff for each key. |
| Followers refuse such an entry from a leader whose timestamps lag. Four of five must take it. | From us-east that is 115 ms. A new leader must count the copies of its last entries, as Fast Paxos does, and a woken leader must take entries back. |
| The same with a majority, where a node that was frozen restarts as one whose disk may be old. | It escapes the argument, since follower 1 then has no say. But every freeze beyond the margin of 250 ms must restart a leader, where only one of a second does now, and a frozen node must drop those entries from its disk. We think it the most promising. |
| A neighbour in the region answers the probe, within a millisecond. | It needs several nodes a region, and fails if one host or one snapshot freezes two of them. That weakens a promise. |

We looked once more, at treating a write as an early read is treated: run it at once, and let only its reply wait
for the probe. If the probe then shows a freeze, the overdue write is already behind it in the log. A read can be
run again, but nothing takes those two entries back. Nor can a later request's own timestamp release it, since one
that was sent during the freeze looks just like one that was sent after it. So the README states two trips.
