# W1252: a subscriber that changed channels lost counted messages

## How it showed

A test of the fix of [W1221](W1221-publish-counts-a-leaver.md) found it. A subscriber sent UNSUBSCRIBE
and SUBSCRIBE together six times, and missed 73 of 1,036 messages that had counted it.

## The cause

A message of the new channel waited for its confirmation at the head of the mailbox. Those of the old
channel stayed behind it until their subscription had ended.

## The fix

Before a confirmation, messages pass the waiting ones of other nodes. Holding the SUBSCRIBE back
would have allowed a connection only one such change in each round trip.

## The test

`a_change_of_channel_loses_no_message_that_was_counted`.

## The cost

One pass over the mailbox for each confirmation, while an UNSUBSCRIBE is under way.
