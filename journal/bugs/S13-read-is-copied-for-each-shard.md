# S13: eight reads across shards took 2.2 GB of a node of 512 MB

## How it showed

A read-only user's read named 32 shards, and wanted one field whose name had 15 MB.

## The cause

Each shard's peek has a copy of what is wanted, and nothing counted the copies.

## The fix

They count towards the leader's room for such reads, and a round may send 1 MiB of them. Beyond that
the client is told to take locks.

## The test

`a_read_that_wants_too_much_is_not_copied_to_other_shards`.

## The cost

A read across shards that asks for so many names takes locks, and so more round trips.

## The review

The locks had such copies too: [S682](S682-locks-copy-a-request-for-each-shard.md).
