# S260: a read-only user had other users disconnected

## How it showed

The review of S93 noted that one read-only user could still have another's connections closed. On
the peer port, where S93's fix had not been made, the same user could have a writer's Rust client
disconnected.

## The cause

Once a budget for buffers is used up, whichever connection grows past an even share is closed. One
user can make that share as small as it likes, by opening more connections.

## The fix

Each budget is divided equally among the users who draw on it. No connection is closed while its
user holds no more than that part. The peer port now has one budget for those who may write and
another for the rest, as the Redis port has.

## The test

`readers_who_fill_their_buffers_have_no_other_user_disconnected` for the Redis port, and
`readers_who_fill_their_buffers_have_no_writer_disconnected` for the peer port.

## The cost

With several users, a budget's connections may hold up to three times its limit, where it was twice.
On the peer port, readers and writers can each fill a budget. Connections of one user can still have
each other closed, so give each application a user of its own.
