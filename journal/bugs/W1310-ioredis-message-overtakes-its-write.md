# W1310: with ioredis, a PUBLISH overtook the write before it

## How it showed

An outside test of the clients found it. A subscriber read the old value six times of ten.

## The cause

A command with no tag waited for nothing.

## The fix

Commands go in the order of their calls, and one with no key waits for all batches that are under
way.

## The test

`message_stays_behind_the_write_before_it` in `clients/tests/cases.py`.

## The cost

On a busy client, such a command and those behind it wait up to a round trip.
