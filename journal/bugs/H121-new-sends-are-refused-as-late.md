# H121: new sends under ONCE were refused as late on an idle shard

## How it showed

In the simulator, with no fault at all, in two ways.

- A shard had dropped loose tokens and was then idle. It refused every send with a short life, for
  as long as no other token was written.
- With a `once_ttl_s` of 1 or 2, far clients were refused for a moment after an idle shard's drop.

## The cause

Both came with the fix of [D8](D8-late-first-send-outlives-its-token.md). The drop of a loose token
noted the present age, which could be up to half a minute beyond the last one in the log. A short
grace did not reach so far, and a refusal logs no age. And with a short life, the leader gave
clients less time to hear a new age than they may take to ask for it and get the answer.

## The fix

Since [D120](D120-late-send-with-a-longer-grace-runs-again.md), what a drop notes is always behind
an age that is committed. The time to hear is now a quarter of the grace, and so at least a second.

## The tests

The scenarios `drop_of_loose_tokens_refuses_no_short_lived_send` and
`idle_shards_drop_waits_for_far_clients`.

## The cost

With a `once_ttl_s` below 8, an idle shard keeps a token for up to 0.6 s longer.
