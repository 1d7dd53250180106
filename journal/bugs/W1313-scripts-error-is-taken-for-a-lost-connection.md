# W1313: a script's own error was taken for a lost connection

## How it showed

An outside test of the clients found it. In Python, a script that answered `LOADING ...` ended as
UNKNOWN, with all behind it. The other packages did the same for `ERR max number of clients`.

## The cause

redis-py raises a ConnectionError for some words, even in the middle of an array. The others looked
for that text in every reply.

## The fix

Within a batch, Python's parser makes each of them a ResponseError. Only the reply to a login or to
BATCH can say that a node is full.

## The test

`scripts_own_error_is_no_lost_connection` in `clients/tests/cases.py`.

## The cost

None.
