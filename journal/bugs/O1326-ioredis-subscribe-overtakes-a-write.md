# O1326: with ioredis, a SUBSCRIBE overtook the write before it

## How it showed

An outside test of the clients found it. In RESP2 the write was then never applied.

## The cause

A subscriber's commands went around the queue.

## The fix

They wait in the same line.

## The test

`subscription_stays_behind_the_write_before_it` in `clients/tests/cases.py`.

## The cost

None.
