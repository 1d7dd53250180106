# S342: a read-only user filled the leader, and had writers refused

## How it showed

After S262's fix, one read-only user sent endless scripts of 20 kB to the Redis ports of three
regions. Nine writers on that shard got `TRYAGAIN` for 393 of 1,051 `INCR`s. With a read-only Rust
client, a writer's script got `UNKNOWN` after a minute.

## The cause

The leader had one room for all requests that wait, and did not know whose they were. Each gateway
kept within it, but not several together, and a Rust client need not. Once it was full, the leader
dropped writes that had to wait, and told the gateways, which refused all their users. A writer's
script also queued behind all the readers' scripts.

## The fix

A request has a class. Gateways mark those of read-only users, and a node marks all that a read-only
Rust client sends. Reads across shards all counted as readers' at first.

- Readers' requests take no room from others, and their logged reads leave a quarter of the log's
  tail free.
- The client is not told when one is dropped. It sends it again, and has its own bounds.
- In the queues for costly requests, others take turns with readers.
- Read-only Rust clients have their own queue in a worker's inbox.

## The test

`a_read_only_rust_client_has_no_writer_refused` with a real node. For the parts,
`readers_who_fill_the_leader_have_no_write_dropped_and_no_gateway_slowed`,
`the_leader_is_told_which_requests_are_a_readers`, `others_take_turns_with_readers_at_the_rate_limiter`
and `a_readers_flood_neither_drops_nor_delays_a_write`.

## The cost

Wire 12 has two more kinds of request, and the others are unchanged. Waiting requests may take twice
their share of the leader's memory, and inboxes half as much again. A reader that overloads a shard now
waits for its timeout where it was refused at once.

## The review

The new kinds pass the same checks at a node's door as the old ones. They were not fuzzed, which
`the_requests_meant_for_readers_allow_no_user_more` now does. Reads across shards still shared the
readers' room: see [S390](S390-readers-crowd-out-reads-across-shards.md). A second review found that
[those which lock](S530-readers-decisions-fill-the-leader.md) took the writers' room.

A later review added the new kinds to the byte fuzzer and to the simulator's intruder, and found
[S513](S513-requests-that-lose-their-class.md).
