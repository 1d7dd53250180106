# H7919: a group reads very many streams in several shards

**Who found it.** An outside test of streams.

**How it shows.** It fails at every try if their first new entries have over 4 MiB together. Name fewer streams, or give them one
`{tag}`.

**Cause.** Each stream's shard sends at least one entry, whatever the others send.

**Status.** It is open, and was not attempted.

**Test.** `known-issues/slow/H7919-group-read-of-many-streams-across-shards-fails.py`.
