# O1329: `compare.py` failed on many large values

## How it showed

An outside test of the clients found it. With 1,000 saves of 200 kB, the node closed its connection
each time.

## The cause

It asked for 1,000 values at once, whatever their size.

## The fix

It asks for about 16 MiB at once, and halves a pipeline that fails.

## The test

`test_large_values_are_compared_and_copied` in `clients/tests/moving.py`.

## The cost

None.
