# D1100: a repeated batch ran FLUSHDB or FUNCTION LOAD again

## How it showed

An outside test of the client packages lost the reply to a FLUSHDB, and the repeat deleted 200 keys
that others had written since. A repeated FUNCTION LOAD undid a newer library. On a store of
1,500,000 keys no fault was needed, since the flush was silent for longer than the packages wait.

## The cause

Only commands on data got a token. Each of the gateway's own verbs had to remember the batch by
itself, and nearly none did.

## The fix

Every verb has a role in `verbs.rs`, with no default. A send that wants to run an effect first wins
a turn under a token, and then leaves the reply under another (`settling.rs`). A repeat gets that
reply, or the next turn if the reply was TRYAGAIN, or else UNKNOWN. In a batch, a flush waits 5 s at
most for its deletions.

Refusing all repeats would fail a FUNCTION LOAD on every stale connection. A turn alone, with no
stored reply, would leave every lost reply in doubt.

## The test

`no_verb_runs_again_in_a_repeat` and its neighbours in `every_verb.rs`, and
`an_effect_whose_first_send_was_lost_is_run_by_the_repeat_alone`.

The reproducer for the large store needs a flush that is silent for 15 s, so it can no longer set
its case up. Its flush is answered after 5 s, and the later key stays.

## The cost

Two more round trips for such a command in a batch. If its node dies between the turn and the
report, the repeats get UNKNOWN.

## Beside 0.4.0

Its gateways take no turn. So a repeat runs an effect only if the upgrade was finalized before the
first send. The cluster map has that date, since a node that starts later cannot tell by itself.

A lone `ONCE token FCALL` from before the finalizing has a fingerprint of its library's text, which
may be gone by its repeat. While such tokens may live, a call that does not match its token gets
UNKNOWN and no final error. Another fingerprint would have failed its repeat at a node of 0.4.0.

The test of both is `a_node_that_starts_after_the_finalizing_doubts_what_was_sent_before_it`.

## What remains

A repeat that reaches a node of 0.4.0 runs again. That node sends the very request that it would for
a new FLUSHDB, so no other node can tell them apart, and both sends may meet only old nodes. Refusing
all batched flushes during an upgrade would cover only first sends at new nodes. The test is in
`known-issues/slow/`, and needs the programs of 0.4.0.

## Closed in 0.6.0

What remained needed a node of 0.4.0, or a cluster that still had its version. Neither can run beside
0.6.0, so the entry and its program are gone.
