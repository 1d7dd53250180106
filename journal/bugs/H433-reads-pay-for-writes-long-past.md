# H433: a shard answered no read long after a burst of long replies to writes

## How it showed

After the retries of [H432](H432-transaction-retries-without-a-pause.md), one shard answered no read
for the 7 s that the schedule had left. It had drawn a limit on long replies of 20 bytes a
millisecond, where a server has 256,000.

## The cause

Every long reply counts against that limit, but only reads wait for it. So the replies to writes and
locks could run up a debt without any bound, which reads then paid off.

## The fix

The debt is at most one burst and one reply, which is all that reads could ever have run up.

## The test

`replies_that_do_not_wait_leave_no_more_debt_than_a_read_would`.

## The cost

None. Reads are limited exactly as before.
