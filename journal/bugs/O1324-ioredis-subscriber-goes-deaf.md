# O1324: an ioredis subscriber went deaf after two lost connections

## How it showed

An outside test of the clients found it. It heard none of five messages, and its status was "ready".

## The cause

ioredis forgets its subscriptions as it renews them, and counts on repeats that the package had
switched off.

## The fix

The package keeps the list, and renews it on every connection.

## The test

`subscriber_loses_its_connection_twice` in `clients/tests/cases.py`.

## The cost

None.
