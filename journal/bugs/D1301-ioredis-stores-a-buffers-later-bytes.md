# D1301: the ioredis package stored what a Buffer held later

## How it showed

An outside test of the clients found it. Of 20 saves that were encoded into one Buffer in turn, 19
held the last player's bytes.

## The cause

Commands were encoded when their batch was sent.

## The fix

They are encoded within the call. Python now copies a `memoryview` at the call too, so that a repeat
has the same bytes.

## The test

`buffer_may_be_used_again_after_the_call` in `clients/tests/cases.py`.

## The cost

None.
