# W1253: a subscriber that left a channel twice lost counted messages

## How it showed

A test of the fix of [W1221](W1221-publish-counts-a-leaver.md) found it. A subscriber left, joined and
left again within one round trip, and got 21 of the 47 messages that had counted it.

## The cause

The first UNSUBSCRIBE's confirmation ended the deliveries.

## The fix

Only the latest one's does.

## The test

`a_channel_that_is_left_twice_loses_no_message_that_was_counted`.

## The cost

None.
