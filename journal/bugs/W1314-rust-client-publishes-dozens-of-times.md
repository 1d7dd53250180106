# W1314: the Rust client published one message dozens of times

## How it showed

An outside test of the clients found it. A subscriber heard it about 44 times, and the call ended
with `TryAgain`.

## The cause

The client did not understand the gateway's integer, and took any command with no key for a read.

## The fix

It understands the integer, and never repeats a bare PUBLISH that is in doubt. A script or block
with no key gets a token. We first gave PUBLISH a token too, but it then always answers 0.

## The test

`message_goes_out_once` in `clients/tests/cases.py`.

## The cost

None.
