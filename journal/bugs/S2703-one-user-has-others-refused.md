# S2703: one user's bulk load had another's writes refused

## How it showed

The guide to security admitted it. Beside eight connections that wrote values of 200 kB, another
user's small write got `TRYAGAIN`.

## The cause

A node's bound on the requests under way for a shard counted all writers together. Only each
connection was slowed down before it.

## The fix

A user with under an eighth of the bound is not refused by it.

## The test

`a_user_who_fills_the_session_has_no_other_user_refused`.
`readers_who_fill_a_shards_queue_have_no_writer_refused` used to wait until another read-only user
was refused. It now waits until the greedy one is, and requires that the other is not.

## The cost

Each user can add an eighth to that memory, and each request updates a small table.
