# H1320: the Jedis package hung as it wrote to a frozen node

## How it showed

An outside test of the clients found it. A pipeline of 10 MB had not returned after 80 s.

## The cause

Java's socket timeout is for reads alone.

## The fix

A timer closes a socket that has taken no command for 15 s.

## The test

`long_pipeline_to_a_silent_node_ends` in `clients/tests/cases.py`.

## The cost

One more thread.
