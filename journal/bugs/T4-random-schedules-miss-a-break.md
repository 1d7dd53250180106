# T4: random schedules missed the break `CountAnyReplica`

## How it showed

With that rule switched off, 20,000 random schedules passed. Only a scenario noticed. The random
workload also had few shapes of command, so no replay of a set, a sorted set or a large hash was
ever compared with its first run.

## The cause

The rule matters only if a client's view is stale, a record is late and a voter is replaced, all
within a round trip. The random faults were too few and too broad for that. And a write that a
recovery had dropped ran afresh when its client repeated it, which mostly hid the loss.

## The fix

`--meddling` holds single kinds of message back while voters and leaders change. Every schedule now
also fails if a write that could have been acknowledged runs afresh in a later term. Together they
catch the break, first at seed 335.

`--assorted` sends 34 shapes of command while dates jump and leaders fail. It compares replays with
first runs, repeats with first sends, and replicas with each other, and counts how often each block
ran. It caught 46 of the 140 breaks within 150 seeds, and 19,000 of its schedules found no bug. The
comparison of replays leaves out how far the sweep has got with a key's garbage, which no command
reads.

## The test

The steps `simulator-meddling` and `simulator-assorted` of `./test`. The first requires that a
random schedule catches `CountAnyReplica`.

## The cost

About a minute of one core for each of the two steps, and more if the first catch comes late.

## The review

The comparison had left out the whole garbage index, and so would have passed a replay that did not
file a key's garbage at all. It now leaves out only the values of those cells.
