# H900: some commands between trades joined no batch, and timed their pipeline out

## How it showed

On five regions, one connection in eu pipelined 60 pairs of `WATCH {g}N` and `MSET {g}N 1 {hN} 1`.
About 55 of the 120 commands got `TRYAGAIN` after 10 s. So did pairs of a trade and a script that
builds a key. An outside test of everyday use saw the same with pairs of a write to a wallet and a
payment from it.

## The cause

A plain command that waits behind a transaction usually runs in the next attempt's batch. But a
decision could not run a WATCH or add a key, and an attempt left out any job that shared a busy key
with it. Each then went to its shard alone, and the next transaction waited for its answer.

## The fix

A command within one shard always goes along. Under version 0.5 a decision runs a WATCH too.

A decision that meets a built key runs the rest of its batch on copies, and answers which keys each
script built. The next attempt names them. Learning one key in each attempt would have gained
nothing, and a leader that added the keys itself would run the whole batch again for each. In such
a line no decision follows another, since a steady stream made thousands that were bound to fail.

## The test

`crates/sim/tests/mixed_pipelines.rs` has a case for each.

## The cost

A decision that meets a built key may take up to twice the steps. Nothing else changes.

## What remains

A key that is named after `TIME` is another in the next attempt. Holding the time still would show
the script a time from before the commands ahead of it. Only 16 keys of a script are foreseen, since
each takes a run. And a pipeline of watched blocks takes a round trip for each, since an EXEC carries
its marks.
