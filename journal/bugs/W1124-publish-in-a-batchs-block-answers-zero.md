# W1124: through a package, a PUBLISH in a block answered 0

## How it showed

An outside test of the client packages compared it with a plain connection.

## The cause

A leader has no receivers counted in a block with a token, and a batch gives every block one.

## The fix

Under version 0.5 the gateway puts the count in, unless the token is the application's own. A repeat
publishes nothing, and answers 0.

## The test

`a_block_of_a_batch_counts_the_receivers_of_its_messages`.

## The cost

None.
