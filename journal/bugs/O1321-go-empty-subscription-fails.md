# O1321: a Go subscriber with no channel failed at once

## How it showed

An outside test of the clients found it. `ReceiveMessage` gave a timeout within milliseconds.

## The cause

`Read` reported one whenever nothing had been written, and SUBSCRIBE was noticed only at the start
of a write.

## The fix

`Read` waits, and every command is looked at.

## The test

`subscriber_may_begin_without_a_channel` in `clients/tests/cases.py`.

## The cost

None.
