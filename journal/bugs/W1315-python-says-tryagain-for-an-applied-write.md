# W1315: the Python package raised TRYAGAIN for an applied write

## How it showed

An outside test of the clients found it. It had lost the reply, and reconnected to a node that was
starting.

## The cause

An error of the handshake left the loop as if it were the command's. In Python and Java, so did a
credential provider's exception.

## The fix

Each is one failed try. Once a batch was sent, only a reply or UNKNOWN comes out.

## The test

`write_waits_for_a_node_that_is_starting_or_full` and `provider_fails_while_a_write_is_in_doubt` in
`clients/tests/cases.py`.

## The cost

None.
