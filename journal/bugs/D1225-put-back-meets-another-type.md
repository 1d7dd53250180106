# D1225: an element was dropped if its key got another type before it was put back

## How it showed

An outside review found it. A SET NX succeeded between the pop and the put-back, six times of six.
The first fix held such a write for 2 s after the pop. An outside test of 0.6.0 then paused the
worker's node for longer, and lost every job that was on its way.

## The cause

The key does not exist between those two writes, and the shard cannot tell a pop that was answered
from one whose node still has the element.

## The fix

The leader's node asks the loan's borrowers whether they have anything out, and the write waits for
their answers. It goes by the date too, so that a replay drops it. A plain SET would have overwritten
the element, so it ends the loan and does not wait. [The journal](../folded-waiters.md#put-backs) has
the options.

A package may give a pop up after its reply was written. No node knows of that element, so only the
2 s cover it. That was [D8540](D8540-late-giveup-meets-another-type.md).

## The test

`a_key_gets_no_other_type_until_its_borrowers_have_nothing_out` and
`a_key_gets_no_other_type_while_a_node_that_has_taken_from_it_is_paused`.

## The cost

Such a write takes a round trip to the borrowers and the ordered path. It is refused while one of
them is out of reach and has not been removed, unless the key is deleted first.
