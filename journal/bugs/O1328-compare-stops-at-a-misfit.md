# O1328: `compare.py --repair` stopped at a key that did not fit

## How it showed

An outside test of the clients found it. It left over 2,000 of 3,000 boards wrong.

## The cause

It tried to copy the key, and nothing caught the refusal. It also ended at a TRYAGAIN, a MOVED, or a
Redis with no PEXPIRETIME.

## The fix

It lists such a key and goes on, and `--leave-out` spares others. It copies in blocks under ONCE,
and repeats them.

## The test

`test_a_repair_goes_past_what_does_not_fit_or_was_left_out` in `clients/tests/moving.py`.

## The cost

None.
