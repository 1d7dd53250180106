# W1221: PUBLISH counted a subscriber that never got the message

## How it showed

An outside test of everyday use found it. It happened whenever an UNSUBSCRIBE in another region came
just before or after.

## The cause

UNSUBSCRIBE was confirmed at once, while other nodes still counted the subscriber.

## The fix

The subscriber gets messages until every node has heard, and is confirmed then.

## The test

`a_message_that_was_counted_comes_before_the_subscription_ends`.

## The cost

UNSUBSCRIBE takes a round trip to the furthest region.
