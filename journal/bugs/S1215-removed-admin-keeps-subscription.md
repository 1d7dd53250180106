# S1215: a removed admin kept its subscriptions

## How it showed

An outside stress test found it. It had sent ONETRIP USER LIST last, and did not read its replies.

## The cause

Such a connection was spared until its output was empty, and messages kept filling that.

## The fix

Subscriptions and tracking end at the revocation. The connection is spared only while its own change
has begun and has no reply.

## The test

`a_removed_admin_that_does_not_read_is_not_spared`.

## The cost

None.
