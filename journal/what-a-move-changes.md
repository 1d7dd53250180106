# What a move from Redis changes

## The problem

A hash field with a time to live became permanent, and `compare.py` reported no finding before or after.
It judged a key by its type and size, and a copy by its bytes. An expiring field and a HyperLogLog pass both
tests.

## What was chosen

- **A key that does not fit is a finding even if both stores have the same bytes.** RedisShake writes the field
  before it stops at its `HPEXPIREAT`, and copies a HyperLogLog without any error.
- **Fields are asked one by one,** with `HPEXPIRETIME` for up to 1,000 at a time. The count in `INFO keyspace`
  is free, but names no key, and Redis and Valkey spell it differently. A field that has gone since it was read
  is dropped, or the repair would make it permanent. Redis 8.8 and Valkey 9.1 are tested. Sets are asked in the
  same way, by the command that RedisShake's source suggests, but no server that we had lets members expire.
- **A geospatial index is found by `INFO commandstats`.** We thought of judging by its scores, which are
  52-bit integers, but so are times in microseconds. The same list finds every other write that Onetrip lacks.
  It names no key, so with `--leave-out` these are notes and not findings.

## What it cannot find

One live command that is over a limit ends the copy, and leaves no trace in the data. RedisShake then stops with
an error, so nothing is silent.
