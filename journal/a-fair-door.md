# A fair door, with a line and a debt for each shard

## The problem

[The door](the-door.md) had one line and one debt for all shards. It called sixteen connections at a pass, in the order of their arrival, and
its waits did not follow `request_timeout_ms`. No test ran it together with the rooms and the credits.

## The model

`crates/gateway/src/door/model/` runs the real queue, deadlines, planner, rooms and credits on a virtual clock, in a few seconds. It has its own
sockets and leaders, with a cost for each command and a speed for each leader. It does not have the session: bursts, batches, the thread's own
shortage and a leader's death are left to the tests on real processes.

| Story | The old door | Now |
|---|---|---|
| A shard pauses for 2.8 s beside a hot one: its commands that were refused | 506 | none |
| 1,000 light connections beside 64 heavy ones of the same user, at 3.2 times the capacity: light commands refused | 2,758 of 38,400 | none |
| A client without tokens sends 100 cheap commands a second beside 300 costly pipelines: refused | 2,488 of 2,663 | none |
| 5,000 connections and rounds of 20 ms: commands that still waited 9 to 11 s after a pause of 3 s | 6,370 | none |
| A threefold surge on 1, 8 and 256 shards: share of the capacity used in it, and in the 10 s after it | 98%, 93 to 96% | 98%, 91 to 95% |
| The same: the last refusal of a new command after its end | 0.6 to 1.4 s | 0.6 to 1.4 s |

## The design

- **A line for each shard.** The user who has had the least goes next. Within a user it is fair queueing by weight, which is what a connection has
  at hand and under way, up to 32.
- **As many are called as there is room for,** in places and in memory. A newcomer passes if there is more room than the waiters will take.
- **A debt for each shard.** It begins if the shard has been short for as long as the door has had a crowd, and has a late waiter itself.
- **A debt does not hurry a connection** whose weight is under an eighth of the mean for its shard.
- **A bulk load that is answered promptly may use the extra places.** A game server without tokens passes for one, and starved beside costly scripts.
- **Waits are parts of the timeout,** up to 10 s of it. The wait of a client that may not repeat follows all of it.

## What failed

| Try | What happened |
|---|---|
| Count the crowd for each shard, and add up those that have none of their own | With 64 connections on 8 or 256 shards the surge began 3 s late. Connections pile up at a few shards at a time, and which ones keeps changing. |
| Ask only that a shard has had late waiters now and then | It mended 8 shards. Of 256, only 44 were in debt after 5 s. All were short throughout, so that is now the sign. |
| Spare a connection of under 16 commands while any heavier one passes | With 2,000 equal connections, refusals ended after 2.1 to 2.5 s. Those that were spared grew heavy, and so kept the rule in force. |
| Spare one with a quarter of the mean weight, repeats included | On real nodes up to nine tenths of the new commands were spared, since repeats come in bunches. Three runs refused 9 to 24% of the requests 3 to 12 s after a surge, where the old door refused up to 2%. |
| Expect a called connection to send only what has been read of it | A quarter of those called found the room taken, and real nodes completed a tenth less in a surge. What it has under way now counts too. |
| Let the waits grow with the timeout, to 15 s and then to 10.5 s | A node hangs up on input that may be 30 s old, and errs early. One connection with a rising load of slow scripts met that before any refusal for load, in four attempts. |
| Judge a waiter's promptness only as it joins the line | On real nodes, a second user's first pipeline beside 300 costly ones had seven of its eight writes refused. A connection now asks again once it has become prompt, or has nothing under way while there are only extra places. The model does not play that. |
| Read on behind a waiting command, to see a hang-up | It woke the connection for each packet. The kernel is now asked ten times in a timeout. |

## What still goes by timing

Two rules do, and each can only spare a connection a wait or a refusal. We found no rule without a clock that does their work.

- **Who is prompt.** The count under way does not tell cheap commands from costly ones: beside 300 costly pipelines each of those has one, and a
  busy game server has a hundred. Only how soon they are answered does. A connection with nothing under way needs no timing.
- **Who is a loader with tokens.** Its socket looks just like that of players in a surge, but fills at once. To go by the share of its commands that
  have been answered would make players loaders on a slow machine. To drop the rule would have 32 such loaders refused after 1.5 s.

## Measurements

All were taken on a crowded machine, without link-time optimisation, and no answer was wrong. `experiment overload` needs six cores and we had four.
So its threefold surge of 5 s was played on three regions, whose nodes shared one core, with the old door and the new one running side by side.

| Shards, connections | Door | Writes a second in the surge | Requests refused 3 to 12 s after it | Slowest write, s | Processor time a write, µs |
|---|---|---|---|---|---|
| 32, the generator's default | Old | 3,788; 4,242 | 8.0%; 0.1% | 23.8; 24.7 | 253; 238 |
| | New | 3,654; 4,416 | 3.5%; 5.9% | 25.1; 24.4 | 250; 243 |
| 256, 64 a region | Old | 1,916; 1,482 | 36%; 31% | 36.5; 34.5 | 469; 457 |
| | New | 2,064; 2,416 | 40%; 36% | 37.1; 37.2 | 448; 434 |

The load after the surge of the last two rows was more than that rig carries. These are the seconds that `redis-cli --pipe` took from another
region, in three alternating runs, with no errors.

| Load | Old | New |
|---|---|---|
| 200,000 tagged keys | 4.1; 4.4; 3.7 | 3.6; 3.9; 4.2 |
| 240,000 through 24 connections | 4.9; 5.0; 5.1 | 5.0; 4.8; 5.3 |
| 60,000 untagged keys | 5.9; 6.1; 6.0 | 5.9; 5.8; 5.7 |

While no shard is short, a command still passes after three atomic loads. We did not measure the parts' gains one by one.
