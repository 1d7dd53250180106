# O7918: many groups' reads wait for streams in several shards

**Who found it.** An outside test of streams.

**How it shows.** With 60 workers on three such streams, nil came about 2.8 s late. Give the streams one `{tag}`.

**Cause.** Each try is a transaction that locks all its streams, even if it finds nothing.

**Status.** It is open, and was not attempted.

**Test.** `known-issues/slow/O7918-nil-of-group-reads-across-shards-is-late.py`.
