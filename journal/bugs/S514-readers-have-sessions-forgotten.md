# S514: a read-only user had other clients' sessions forgotten

## How it showed

Fifty read-only Rust clients began 20,000 sessions a second with logged reads. Another client, which
wrote every three seconds, got `UNKNOWN`.

## The cause

Beyond 32,768 sessions a shard forgets those that were unused for longest, whoever has begun the
others.

## The fix

Readers begin no session once the shard has half that many, whether by a logged read or by one that
waits in vain for a write. Nor can they do it through the witnesses
([S515](S515-a-record-that-never-ends.md)).

## The test

`readers_have_no_session_forgotten_early`.

## The cost

While a shard has over 16,384 sessions, a read-only user's logged reads in a new session time out,
and so may a write that follows one on the same key and node. That lasts until idle sessions are
forgotten, which takes 10 to 20 minutes.
