# O1336: the Rust client failed PING, ECHO and FCALL

## How it showed

An outside test of the clients found it. PING failed after 30 s, ECHO's reply was called malformed,
and FCALL was refused.

## The cause

The gateway answers the first two itself, in plain RESP. The client's parser knows no FCALL.

## The fix

The first two go as a block of one. FCALL has its keys found as for EVALSHA. Both work with a node
of 0.4.0.

## The test

`ping_echo_and_functions` in `clients/tests/cases.py`.

## The cost

None.
