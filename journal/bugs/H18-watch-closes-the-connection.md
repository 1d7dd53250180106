# H18: a WATCH after long replies closed the connection

## How it showed

After a `GET` of 1 MB, a `WATCH` of 1,000 keys had its connection closed.

## The cause

A command under way is expected to get a reply of the connection's usual size, so that a pipeline of
long reads is slowed down. That guess was also charged to the budget as memory, and a `WATCH` takes
a place for each of its keys at once.

## The fix

The guess only holds further commands back, and is not made for a `WATCH`. The budget is charged
what is held.

## The test

`a_watch_of_many_keys_is_not_charged_for_earlier_long_replies`.

## The cost

None.
