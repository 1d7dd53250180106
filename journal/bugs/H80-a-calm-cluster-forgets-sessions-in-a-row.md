# H80: a calm cluster answered UNKNOWN four times in a row

## How it showed

Two of 25,000 harsh and restless schedules failed `Settles`. A client's probes were all told that
the shard had forgotten their session. Each refusal named a horizon that the next one had already
passed, and the last jumped by two hours.

## The cause

Since [H3](H3-date-that-was-ahead-stops-a-shards-writes.md), sessions are judged by a date that is
never put back. A refusal still told the client to date its next session by the leader's present
date. Once a leader's date had been ahead, that session was old from its birth, like everybody's. So
nothing kept the horizon from leaping past it whenever a later one was forgotten.

## The fix

A refusal names the date by which sessions are judged. The horizon stays a session's whole life
behind that.

## The test

`one_refusal_tells_a_client_a_date_that_the_horizon_stays_behind` in
`crates/sim/tests/expiry/sessions.rs`. Without the fix one client is refused nine times in a row.
The two schedules themselves had changed by then, so they could not be run again.

## The cost

None.
