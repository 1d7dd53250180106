# W201: a pipelined block saw a key alive, and a later one gone

## How it showed

One of 15,000 schedules failed `Serializable`: 7007529, with `--hostile --flushes`, at f25aecf. One
block across shards gave a key 53 ms to live. A later block of the same pipeline found that key
alive, and found another gone whose deadline was 21 ms later. This is a sibling of W1.

## The cause

The blocks ran as one batch. Its keys were expired by the leader's date, but a deadline that one
request left was held against the next only by the time in the decision. In that schedule the
decision was sent at 845 ms and ran at 894, and the two deadlines were 863 and 884.

Three siblings judged two keys by different times too.

- A block or script that set a date, as with `PEXPIREAT`, compared it with the time in the request.
  It could then find that key beside one that the leader had expired.
- A replay could expire a key by the time in its request, and the session's next replay could go by
  an earlier time.
- An expiry before a new leader's barrier never had its date logged, so a replay in the next term
  could go by an earlier one.

## The fix

A batch now ends by the leader's date, and a date that a block or script sets is compared with it
too. Whenever that makes a difference, the request takes the ordered path and is never replayed
(`crates/commands/src/date.rs`). A write that finds a key overdue in its replay cannot have
completed, so it is left for its client to send again. Nothing expires before the barrier.

A span, as in `SET k v PX 50`, may also run out on the way. The rest of that same block or script
still finds the key, as it would in Redis. No later request does.

## The test

The scenarios `batch_holds_a_deadline_against_its_later_blocks`, `dated_write_is_not_fast` and
`replay_is_not_dated_before_an_early_expiry`, with the breaks `DatedByRequest`, `DatedWriteIsFast`
and `EarlyExpiryIsUndated`; `crates/commands/tests/dates.rs`; and
`a_replay_does_not_expire_a_key_ahead_of_one_that_is_dated_earlier`.

## The cost

Only a request that meets such a deadline pays: it takes the ordered path, the rest of its batch
takes another attempt, or it is sent again after a failover. No format changes.

## The review

It looked for a completed write that a replay would now drop, and found none. The first run of a
fast write goes by the latest date that its replay can have, and one that follows an expiry
completes only once that is committed. 1,500 schedules of `--assorted` passed, a third each plain,
with `--meddling` and with `--restless`. The third sibling came back if a leader died before its
barrier ([W320](W320-replay-sees-a-key-past-its-time-after-two-failovers.md)).
