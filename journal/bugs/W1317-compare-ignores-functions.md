# W1317: `compare.py` ignored functions

## How it showed

An outside test of the clients found it. It reported no findings, though the Redis still had an
older library.

## The cause

It looked only at keys.

## The fix

It compares and repairs the libraries in both directions, and step 1 checks their size.

## The test

`test_functions_are_compared_both_ways` in `clients/tests/moving.py`.

## The cost

None.
