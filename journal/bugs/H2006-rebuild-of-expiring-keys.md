# H2006: A rebuild of keys with times to live starts over for ever

## How it showed

An outside test of the core emptied a node of a store of sessions, whose peers had room for 10 s of
log.

## The cause

A copy moved on to newer cells only while it sent users' keys. The indexes of expiries and of
garbage, and the tokens, were sent as of one moment, and the log since then had to be kept.

## The fix

All of those are copied in steps. The log names the indexes' changed cells, and the two moments'
states say which packs of tokens have changed. Indexes and packs grow at their ends, so their growth
does not count against `snapshot_mb_per_s`. Packs and what follows them are stepped only from
version 0.5 on.

## The test

`a_rebuild_of_expiring_keys_and_tokens_ends_though_little_log_is_kept`.

## The cost

The receiver reads its packs once more at the end. A copy that resumes sends the packs again.
