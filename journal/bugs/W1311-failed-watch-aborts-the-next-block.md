# W1311: a WATCH that failed aborted the next user's block

## How it showed

An outside test of the clients found it. A block that had watched nothing was aborted.

## The cause

The packages noted a WATCH before they sent it, and libraries send no UNWATCH after one that failed.

## The fix

A WATCH counts once it is answered, and a call that ends otherwise closes its socket. ioredis sends
the UNWATCH itself, behind any block that is already waiting. redis-py 8.2 sends UNWATCH only if
connected, so a connection with a lost watch says that it is.

## The test

`watch_that_is_given_up_aborts_no_later_block` and the two cases behind it in
`clients/tests/cases.py`.

## The cost

None.
