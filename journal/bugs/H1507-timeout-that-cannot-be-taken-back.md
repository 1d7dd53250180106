# H1507: a short timeout could not be changed back

## How it showed

An outside test of the server set `request_timeout_ms` to 100 on five regions. No write succeeded
afterwards, and so no change of the setting.

## The cause

The allowed range took no account of the distances.

## The fix

The setting may not be lowered below four times the longest measured round trip. A config can still
begin a cluster with such a value, but that cluster never holds data.

## The test

`a_timeout_that_no_write_could_meet_is_refused`.

## The cost

None.
