# S11: a writer could stop writes across shards for good

## How it showed

A writer kept a script under the record of an attempt that was born in the far future, with a time
to live that was over. When that expired, the horizon of aborts moved there, and every later attempt
was too old.

## The cause

That of [S10](S10-forged-record-spoils-backups.md).

## The fix

The same. Only an abort now gives a record a time to live, which ends an hour after the birth, so
the horizon stays behind the clock.

## The test

`a_command_of_one_key_runs_only_on_its_own_kind`, and
`a_writer_cannot_forge_a_token_a_home_or_a_record`.

## The cost

None.
