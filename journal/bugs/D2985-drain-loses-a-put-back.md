# D2985: draining a queue loses the element that is on its way back

This bug is open.

## How it shows

A test of the fixes drained a list by `MULTI`, `LRANGE 0 -1`, `LTRIM 1 0` and `EXEC`, just as the caller
of a blocking pop hung up. Four of ten jobs reached nobody, with no fault. A drain by `DEL` or by
`ZREMRANGEBYRANK 0 -1` loses as many. Release 0.4.0 lost none.

## The cause

Since [W1209](W1209-put-back-undoes-a-deletion.md) and
[W2800](W2800-put-back-undoes-a-clearing-trim.md), clearing a key ends its loan. The drain's read has
not seen the lent element. Undoing those fixes would bring deleted elements back instead.

## What might fix it

Keep the loan if the request that clears the key has also read it. Or have such a request wait until
the loan is settled.

## The test

`known-issues/slow/D2985-drain-loses-a-put-back.py`, which is expected to fail.
