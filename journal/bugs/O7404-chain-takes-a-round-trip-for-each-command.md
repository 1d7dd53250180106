# O7404: three common pipelines took a round trip for each key

**Who found it.** An outside test of the gateway.

**How it showed.** For each of 150 keys a client sent `ZADD`, `PEXPIRE 20` and `ZCARD`, or `SCRIPT LOAD` and `EVALSHA`, or `HSET`
and `MEMORY USAGE`. Most timed out on an idle cluster.

**Cause.** A decision stopped at a collection whose life had run out on the way, and at a question about a value that it
had changed. No decision can run `SCRIPT LOAD`.

**Fix.** Lives count from the decision, `MEMORY USAGE` looks through the changes that are yet to be written, and
`SCRIPT LOAD` is sent at once, outside the connection's order. Each pipeline now takes 0.2 to 0.4 s.

**Test.** `common_pipelines_take_a_few_round_trips`.

**Cost.** None.

**The review.** An outside test found three more faults.

- A write behind a `SCRIPT LOAD` could overtake it, so that another node answered `NOSCRIPT` for the hash that the write had published. The command behind a load now
  waits for its answer. Loads are sent as they come, so all of a pipeline's take one round trip (`a_command_that_is_not_ready_does_not_follow_its_key_at_once`).
- `MEMORY USAGE` of a hash over 12 KiB still went alone. It now asks for the whole hash (`sizes_of_hashes_are_told_in_one_attempt`). That of a larger list, set,
  sorted set or stream still does, which is a known issue.
- A decision that stopped at a command which had to go alone was taken for one that had done all its work, and the chain never again sent more than eight.
  It now takes two such stops in a row (`a_command_that_goes_alone_does_not_slow_those_behind_it`).
