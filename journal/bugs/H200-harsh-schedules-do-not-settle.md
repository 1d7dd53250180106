# H200: eight of 25,000 of the harshest schedules stop serving (open)

## How it showed

At 25b8e1c, `onetrip-sim run --forgetful --harsh --restless --first 5000000 --seeds 25000` failed
eight schedules. Seven failed `Settles` and one `Progress`. None gave a wrong answer.

## The cause

Four (5001849, 5004982, 5006613 and 5014472) were still listing or fetching records in tiny pages,
or had only just finished, as in [H22](H22-four-schedules-never-settle.md). A recovery now waits for
every region's list more often, so this has become commoner. Seed 5009698 is
[O190](O190-disk-lost-long-ago-holds-up-a-restart.md): it passes without that condition.

Seed 5014159 was O190 too: two nodes waited at their start for a dead one that had been replaced.
Two are not traced. In 5021531 a slow recovery ends, and the next election begins another. In 5023136 writes time out
beside three hung disks of seven.

Without `--harsh --restless`, three of the 75,000 schedules from 6000000 failed `Settles` too. In
6029821 and 6066650 a restarted node waited while shards moved beside a lost disk. Both pass since
the fix of O190. Seed 6061282 is [H221](H221-closed-session-drains-one-write-a-tick.md).

## The fix

None has been tried yet.

## The test

`known-issues/H200-harsh-schedules-that-do-not-settle.py` replays those two, and is expected to
fail.
