# H4: a replay ignored the bound on the log

## How it showed

After 900 pipelined reads of 1 MB and a failover, the new leader took 1,253 MB of its 256, and the
shard's writes stopped for 46 s.

## The cause

A serving leader lets long replies of logged reads fill only half of its log, and refuses writes
when the log is full. A replay did neither. Replays that nobody waited for went in rounds, but those
that a waiting request needed all ran at once.

## The fix

A logged read whose reply is over 16 KiB no longer takes the fast path. It therefore cannot have
completed, and a replay may log `TRYAGAIN` in its place when there is no room, as a serving leader
does.

A short write can change a megabyte too, and must be replayed in full. So once a replay has filled
the log, all replays wait until that entry has committed.

## The test

`a_replay_cuts_long_reads_short_and_so_they_are_never_fast` and
`a_replay_that_has_filled_the_log_waits_for_it_to_commit`. In the reproducer the largest node now
takes 117 MB, and writes stop for 0.8 s.

## The cost

A read of over 16 KiB that has another command on its key right behind it in a pipeline waits for a
commit. While a replay waits for room, so do the shard's new requests.

## The review

It pipelined seven other commands with long replies or large effects. Memory stayed within the budget,
but three of them still stopped the shard's writes: see
[H621](H621-a-long-replay-starved-other-keys.md).
