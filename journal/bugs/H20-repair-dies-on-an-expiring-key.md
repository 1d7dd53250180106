# H20: compare.py --repair died if a key expired meanwhile

## How it showed

With sessions expiring in the Redis, each run ended in a traceback, and left wallets stale.

## The cause

A key's type and its value are read at different moments. A string that had expired in between was
copied as `None`.

## The fix

A key that differs is reported and copied only if the source still has it afterwards. A key that
only the copy has is not reported if it expires within the allowed slack of a minute.

## The test

In `examples/check.py`, which `./test` runs:
`test_a_repair_goes_on_if_a_key_expires_while_it_is_read`.

## The cost

Two more round trips for each thousand keys that have a difference.
