# W1218: a connection's own write to a built key was answered before its invalidation

## How it showed

An outside test of the server found it. The client read its old value back from its cache.

## The cause

Only the declared names were invalidated ahead of the reply.

## The fix

A script that may write invalidates all that the connection has read under its tags. Any write
invalidates what the connection's scripts have declared under them.

## The test

`a_connections_own_write_to_a_built_key_is_invalidated_before_its_reply`.

## The cost

A BCAST connection drops its whole cache with each of its own scripts that may write.
