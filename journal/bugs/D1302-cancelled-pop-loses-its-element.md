# D1302: a pop that was given up through a package lost its element

## How it showed

An outside test of the clients found it. Ten cancelled pops emptied a list of ten jobs, and the
worker got none.

## The cause

The node keeps a batch's element under its token for a repeat, and could not know that none would
come.

## The fix

All four packages write `QUIT token` before they close a connection whose whole batch is unanswered,
and the node puts the element back. Jedis closes with a reset, at which our relay lost the QUIT, so
that close is now an orderly one.

A node of 0.4.0 still loses the element. So does a call that is given up while it has no
connection, which is [D1338](D1338-pop-is-given-up-with-no-connection.md).

## The test

`pop_that_is_given_up_leaves_its_element` in `clients/tests/cases.py`.

## The cost

None.
