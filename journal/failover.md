# Changing leaders under load

With little load, writes resumed 1.45 s after a leader was killed. At 50,000 writes/s, the first run of
`onetrip-lab experiment leader-death` had a slowest write of **11.3 s**, and sessions were closed for writes that never
arrived. All figures are single runs, most on a busy machine; [docs/results.md](../docs/results.md) has the last ones.

## No backlog

| Change | What showed the need | Result |
|---|---|---|
| More workers | One node leads every shard, and its three were two-thirds busy even with a warm cache. | 2.4 s with eight. The default became six. |
| Stand for election when the leader's link closes | 36,000 writes were sent into the silence, and all had to be replayed. | 18,000 to 19,000. With the next row, 1.5 to 1.6 s. |
| Read the page cache on the shard's own thread | A cold leader ran each miss three times, and its warming threads took one to two cores. | Those threads fell idle. |
| Admission ignores resent requests | After a hand-over, eu was refused for 9 s by a healthy leader. By our reading, the successor had answered from its own witness just as the client sent again, and that passed for the distance. | The refusals just after a hand-over ended. |
| Admission leaves a shrinking queue alone | The backlog after a failover looked like overload. | Not measured by itself. |
| A stopping gateway closes its connections | 79,000 to 99,000 requests were told to use another node, and were sent to the same one again. | 400 to 1,100. |

A closed link is only a hint: pre-vote still needs a majority to agree, and no promise rests on a lease. A machine that loses power
closes nothing, and still costs the full timeout. The simulator now gives this hint after some crashes, and falsely.

## With a backlog

`leader-backlog` stalls the log, kills the leader with 297,000 writes unordered, and heals.

- **The wrong region won.** Thread times showed sa replaying, not us-west, which is nearer and holds nearly every body already.
  Raft elects the longest log, and held entries may still be arriving when the election begins.
- **Ignoring a dead leader's entries failed**: sa won again, and more had to be replayed (361,000 against 302,000).
- **Waiting for the last of them** is what we kept. us-west won the next run and sa the one after, so it is no cure.
- **sa then stayed the leader.** With the pinned region down, the penalty for not being there was counted as distance, and no gain
  could exceed 0.5% of it. Fixed, with a test in `placement.rs`.
- **Fetching** now uses bodies that our own witness recorded in the new term, asks for half as many a round so as to fit the link,
  and does not list again after a round that made progress. We saw no gain; `leader-twice` went from 17 to 25 s, on a worse machine.
- **A burst of entries is taken 512 KB for each fsync**, so that witnesses' records do not wait behind it. We could not see a gain
  through the noise, and it is a suspect for the lower throughput under overload, when fsyncs are slow.

The slowest write was 4.9 to 8.9 s at 50,000/s, before and after, and 2.9 to 3.7 s at 20,000/s. Replay alone keeps six threads busy for
about 2 s. Next to try: send the best-placed candidate the entries that it lacks; replay on more threads than serve; and trace
the phases of recovery in `leader-twice`, whose 8 s without a write we cannot explain.
