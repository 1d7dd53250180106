# W1006: a command found a key gone, and another alive that ended before it

## How it showed

An outside test set one node's clock 0.4 s ahead, and read keys of several shards with one `MGET`.
The simulator then showed the same within one shard, after a change of leader.

## The cause

A decision judged all values by its own shard's date, though another shard may have expired a key by
a later one. A new leader likewise ignored the date by which its predecessor had expired keys.

## The fix

A leader expires keys by the date of the log's last expiry, if that is later than its own. Once the
upgrade is finalized, a lock on an absent key carries that date, and the decision gives way if any
value ends before it. A date over 4 s ahead comes from a majority of wrong clocks, and is ignored so
that it cannot stick. Carrying the leader's own date would have been simpler, but would hold up
commands where nothing has expired.

A write whose own deadline has passed, by the date of its gateway or of the deciding shard, deletes the
key at once. That is now logged as an expiry at that deadline, and a release carries it to the key's
shard. Keeping the key until its leader's date came would have changed the write's result, and a
replay must give what 0.4.0 gave.

## The test

The scenarios `shards_with_dates_apart_are_seen_as_of_one` and
`next_leader_expires_what_the_last_would_have`, with the breaks `LockHidesExpiry` and
`ExpiryDateGoesBack`. The judge no longer excuses dates that are up to 4 s apart. Three tests in
`crates/sim/tests/expiry/instants.rs` have deadlines that passed at the gateway alone.

## The cost

Such a command waits for as long as the dates differ. An absent key travels with about seven bytes
more. A gateway whose date is ahead can have keys expire that much early, within the promised 4 s.
