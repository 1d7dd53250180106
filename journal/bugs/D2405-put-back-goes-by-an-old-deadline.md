# D2405: an element was not put back although its key's life had been extended

## How it showed

An outside test of the core found it. The caller's node was paused until the key's first deadline
had passed. It came with the fix of [W1208](W1208-put-back-strips-the-ttl.md).

## The cause

The gateway dropped the element by the deadline that the key had at the pop.

## The fix

The shard decides. A key that expires ends its loan anyway, so only a deadline that the key has lost
with its last element matters. The loan keeps that one, until a command gives a new one in time.

## The test

`an_element_goes_by_the_deadline_that_its_key_would_have_had`.

## The cost

Up to 6 more bytes in a loan.
