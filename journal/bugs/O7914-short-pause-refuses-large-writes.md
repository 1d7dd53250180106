# O7914: a change of leader refuses writes beside large values

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** A shard that takes several megabytes a second through one node refuses plain writes there after half a second
without a leader.

**Cause.** Memory that stays full for 500 ms opens the door, and the session then refuses what passes.

**Fix.** No timer opens the door. Full memory holds commands back unless the shard is down, or its leader has said that requests
wait for their keys. A shard's owner passes that word on to the gateways that forward to it. Commands across shards take memory in
their first key's shard, so that part is not counted while any shard is down.

**Tests.** `full_memory_makes_commands_wait_unless_some_wait_for_keys_or_readers_have_filled_it`,
`transactions_that_may_wait_for_a_dead_shard_keep_nobody_from_a_sound_one` and
`an_owner_tells_the_gateways_that_wait_for_it_that_other_keys_are_served`.

**Cost.** There is a new message between nodes. Until an upgrade from 0.5.0 is finalized it is not sent, so a gateway whose
forwarded writes fill a shard's memory behind a job holds that shard's other keys back too.
