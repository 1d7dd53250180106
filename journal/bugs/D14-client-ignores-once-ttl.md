# D14: the Rust client ignored `once_ttl_s`

## How it showed

With `once_ttl_s = 1200`, a Rust client's purchase was paid again when it was repeated after 700 s.

## The cause

Each request says how long its token is to be kept, and the client always said ten minutes.

## The fix

A node tells each client its setting in the handshake. The client uses the longest that the nodes
have last told it, so it follows a change as the nodes restart. `Pipeline::keeping_tokens_for` still
overrides it.

## The test

`a_clients_tokens_live_as_long_as_the_cluster_says`.

## The cost

The handshake's answer has one more field, in wire version 11.

## The review

A review found that sends of one token with different lives, as while the setting changes, could run
twice. That is [D120](D120-late-send-with-a-longer-grace-runs-again.md).
