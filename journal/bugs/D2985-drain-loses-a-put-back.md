# D2985: draining a queue lost the element that was on its way back

## How it showed

A test of the fixes drained a list by `MULTI`, `LRANGE 0 -1`, `LTRIM 1 0` and `EXEC`, just as the caller
of a blocking pop hung up. Four of ten jobs reached nobody, with no fault. A drain by `DEL` or by
`ZREMRANGEBYRANK 0 -1` lost as many. Release 0.4.0 lost none.

Scripts, watched blocks, `RENAMENX` or `COPY` onto the emptied key, and `SORT` or `ZUNIONSTORE` from a
key into itself had the same mistake.

## The cause

Since [W1209](W1209-put-back-undoes-a-deletion.md) and
[W2800](W2800-put-back-undoes-a-clearing-trim.md), clearing a key ended its loan. That treats the
element as having come back just before the removal. But the drain's read had not seen it there.

## The fix

A removal ends the loan only if its request has not seen the key. It has seen the key if it watches
it, has named it before, or has it as a source or as a target that must be absent. The element then
comes back after that request.

We weighed having every other request wait until a loan is settled, which would hide loans
altogether. Each pop would need a second write, and a busy queue would serve one pop in two round
trips. Its borrower can also be cut off for days, or a package can give up a reply that was written.
So the wait would need an end, and this rule would still be needed after it.

## The test

`a_request_that_has_looked_at_the_key_removes_no_lent_element`,
`a_watch_is_a_look_but_an_earlier_command_of_a_batch_is_none`,
`a_drain_across_shards_removes_no_lent_element` and `an_element_that_a_drain_has_missed_goes_back`.

## The cost

Nothing waits. A block that counts a queue and then deletes it can be followed by a put-back.
