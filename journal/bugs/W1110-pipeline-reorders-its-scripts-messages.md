# W1110: a pipeline's scripts published out of order

## How it showed

An outside test of the client packages made five bids on two tags in turn, and heard 10, 30, 50, 20,
40.

## The cause

A group's messages all went out at the place of its first command.

## The fix

Under version 0.5 the leader says which command of a block made each message, and the gateway keeps
it with that command's reply.

## The test

`the_scripts_of_a_batch_publish_in_its_order`.

## The cost

A byte or two for each message.
