# H552: `compare.py` passed a hash that Onetrip refuses

## How it showed

It found nothing wrong with 90,000 fields whose names had 80 bytes each. The move then failed at
that hash, and `--repair` died there.

## The cause

It lacked the limit of 6 MiB on a hash's names.

## The fix

It checks that limit.

## The test

`test_a_hash_whose_names_are_too_long_together_does_not_fit` in `examples/check.py`.

## The cost

None.
