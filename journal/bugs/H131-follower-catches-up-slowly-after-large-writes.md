# H131: after large writes, a follower catches up slowly on an idle cluster

**This is open.** It costs time, and no answer was wrong.

## How it showed

After 25 s of writes of about 2 MiB, with no fault, the farthest node still held 9 to 27 witness
records 20 s after the load had ended, in three of [four runs](../promise-checks.md#large-writes).
That breaks P14. The machine was crowded, but this was no hang: in the run that we watched, one
shard's follower was behind, and was sent about 0.6 MB a second while nothing else was written.
`onetrip verify` passed in the end each time.

## The cause

We infer it from that rate and from the code. `CatchUpRate` gives a lagging follower twice the log's
growth, and an extra rate that is halved whenever a confirmation takes 5 ms longer than the quickest
ever did. Once the load ends, only the extra rate is left. The quickest confirmation is that of a
tiny message, and one of 2 MiB can take 5 ms longer with nothing in its way. So the rate stays at
its lowest step.

That code is as it was at b542b10, although the one run of that commit passed.

## The fix

None has been tried. Lateness could allow for a message's size, or a follower could keep the rate at
which the log grew while it fell behind. Either changes what catching up costs other requests, which
needs measuring on a quiet machine.

## The test

Give `CatchUpRate` an idle log, one confirmation after 150 ms, and then messages of 2 MiB that are
each confirmed after 160 ms. It does not allow even 64 MiB in 20 s.

## The cost

Until the follower has caught up, the shard is not whole, and the keys of its old records have one
witness fewer.

The test is `large_entries_catch_up_once_the_load_has_ended`, which is expected to fail.
