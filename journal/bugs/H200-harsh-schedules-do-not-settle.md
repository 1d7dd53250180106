# H200: eight of 25,000 of the harshest schedules stopped serving

## How it showed

At 25b8e1c, `onetrip-sim run --forgetful --harsh --restless --first 5000000 --seeds 25000` failed
eight schedules. Seven failed `Settles` and one `Progress`. None gave a wrong answer.

## The cause

Five (5001849, 5004982, 5006613, 5014472 and 5021531) spent most of a minute listing or fetching
records in tiny pages, as in [H22](H22-four-schedules-never-settle.md). Seeds 5009698 and 5014159 were
[O190](O190-disk-lost-long-ago-holds-up-a-restart.md).

In 5023136 nothing was stuck, and no recovery was under way. Three disks of seven hung, so a commit
needed a follower 300 ms from the leader. The schedule had drawn a window of one byte, so a write also
waited for the entry before it, and clients that give up after 800 ms by a fast clock. One client's
last try was committed 0.88 s after it was sent. A server's window is at least 512 KiB, and its
clients wait for seconds.

Without `--harsh --restless`, three of the 75,000 schedules from 6000000 failed `Settles` too. In
6029821 and 6066650 a restarted node waited while shards moved beside a lost disk. Both pass since
the fix of O190. Seed 6061282 is [H221](H221-closed-session-drains-one-write-a-tick.md).

## The fix

The slow recoveries went with [H9](H9-no-key-is-served-during-a-fetch.md). With that fix, only
5009698 failed of the same 25,000, and it passes with the fix of O190.

Three of the 14,000 schedules from 5100000 then failed. Two showed a flaw in the fix of H9, and the
third was [O231](O231-stop-just-after-a-start-vouches-for-an-old-disk.md). With those mended, none of
the 15,000 from there fails.

Nothing was changed for 5023136, which passes only because its schedule is now another. The simulator
can still draw such settings, and would then report a failure that no server can have.

## The test

Those of H9, O190 and O231.

## The cost

None beyond theirs.
