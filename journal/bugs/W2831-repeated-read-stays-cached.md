# W2831: a read that was answered from its token stayed cached for good

## How it showed

An outside test of the clients found it. A tracking connection repeated a batch after another client
had written the key, and was never told. 0.4.0 has it too.

## The cause

Tracking assumed that a read sees every write from before it was noted. A repeat gets its first
send's reply.

## The fix

The keys of a read whose token may have been used are invalidated behind its reply.

## The test

`a_read_that_is_answered_from_its_token_is_invalidated`.

## The cost

A read under `ONCE` is never kept, even at its first send.
