# D1203: the repeat of a pop waited on although its first send had an element

## How it showed

An outside test of the server found it. Both sends waited, at two nodes. The element went to the
first, whose caller had left it.

## The cause

The leader answered only the waiter whose turn it was.

## The fix

The leader has the token's other waiters read it, which they also do every 5 s.

## The test

`a_repeat_that_waits_beside_its_first_send_gets_the_same_element`.

## The cost

One read every 5 s for each waiter under a token.
