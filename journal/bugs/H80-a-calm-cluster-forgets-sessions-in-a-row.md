# H80: a calm cluster answered UNKNOWN four times in a row (open)

## How it showed

Two of 25,000 harsh and restless schedules failed `Settles`, while the fix of O2 was being written.
A client's probes were all told that the shard had forgotten their session. In a third, a recovery
with batches of one byte took over a minute, as in [H22](H22-four-schedules-never-settle.md).

## The cause

In the trace that we read, each refusal named a horizon that the next one had already passed, and
the last jumped by two hours. Those schedules give leaders errors in their dates that nothing
corrects. We have not found why the horizon moved each time.

## The fix

None has been tried yet.

## The test

None. The schedules have changed since, and those seeds now pass, which proves nothing.
