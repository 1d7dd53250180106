# H401: two of 50,000 of the harshest schedules do not settle in time (open)

## How it showed

At de59a19, `onetrip-sim run --forgetful --harsh --restless --first 9000000 --seeds 50000` failed
`Settles` twice. Neither gave a wrong answer. Both drew a limit on long replies of 20 bytes a
millisecond, where a server has 256,000.

## The cause

In 9031120 a gateway's abandoned pipeline of long replies was still being worked off after a minute,
at a few writes a second.

In 9044837 a decision across shards gave way about 700 times a second for 8 s, and was retried each
time with no pause. One of its shards then answered no read for the 7 s that were left. We infer,
and have not confirmed, that a carried value had lapsed by the deciding leader's date and not by its
own leader's ([W201](W201-pipelined-blocks-see-a-key-past-its-time.md)), and that the grants had run
the limit on long replies into debt. That schedule has errors in dates that nothing corrects.

## The fix

None has been tried yet. An attempt that gives way again and again could pause, and the debt could
have a bound.

## The test

`known-issues/H401-harsh-schedules-that-do-not-settle.py` replays both, and is expected to fail.

## Two more, which are not traced

Of 150,000 schedules from 9200000, with `--forgetful` alone, two failed `Settles` too, again with no
wrong answer. Neither has the tiny limit. In 9270630 the shard never had a settled leader in the
minute after the faults. In 9313073 a client's probes were refused four times in a row, the last
time because the log was full. The test does not replay these yet.
