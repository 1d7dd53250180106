# S7: strangers had users disconnected

## How it showed

With 3,000 strangers each holding 65,000 bytes of an inline request, a user's `SET` of 200 kB had
its connection closed.

## The cause

The limit of 4 KiB before a login applied only to arrays. An inline request could be 64 KiB, which
is above what a connection may hold for free, so strangers used up the budget for all connections'
buffers.

## The fix

Both forms of request have the same limits. All that a stranger can hold is then within what is
free.

## The test

`inline_requests_have_the_same_limits`, and with a real node
`a_strangers_inline_request_may_not_be_longer_than_any_other`.

## The cost

None.

## The review

The reproducer passes. A read-only user could still do the same to writers: see S93.
