# W11: the Rust client mistook two errors

## How it showed

`EVALSHA` under a token stored `NOSCRIPT` there, so the `EVAL` that followed was called a different
command. And a pipelined long read that the leader refused came back as `Error::Failed`, which
callers do not retry.

## The cause

Only the gateway kept an unknown script from being sent. The leader's refusal of a long read is a
reply in its log, and the client passed it on like any other.

## The fix

`Pipeline::once` answers `EVALSHA` with `NOSCRIPT` and sends nothing. The protocol's client turns
the leader's logged refusals into `TryAgain`.

## The test

`noscript_does_not_spend_a_clients_token`. The simulator used to excuse `TRYAGAIN` inside a read's
reply. It no longer does, so `schedules_keep_every_promise_and_reach_every_rare_path` fails without
the second half.

## The cost

None.

## The review

A review found a third such error, which is [W122](W122-client-takes-a-restore-for-a-failure.md).
