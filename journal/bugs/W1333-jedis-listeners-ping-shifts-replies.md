# W1333: a Jedis listener's late ping shifted other calls' replies

## How it showed

An outside test of the clients found it. Four GETs answered PONG, and then each other's values.

## The cause

A listener keeps its connection when it has stopped listening, and that had gone back to the pool.

## The fix

A connection that has had a listener is never lent again.

## The test

`listener_that_has_ended_shifts_no_replies` in `clients/tests/cases.py`.

## The cost

None.
