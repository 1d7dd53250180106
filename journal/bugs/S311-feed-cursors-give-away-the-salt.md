# S311: the feed's cursors gave away the salt of the witnesses' lists

## How it showed

It was found by reading. The fix of [S143](S143-a-write-with-two-bodies.md) relies on a number that
no client knows, and the fix of D20 put the same number into the log as a leader's nonce.

## The cause

A cursor's history id can be worked back to 32 bits of a mix of the nonce and an index. With those
of two turns that one run of a replica had as the leader, a search found the number in 4 s. A writer
could then look for two lists of keys with one digest, and bring S143 back at that run's next
election. We ran only the search, and not the whole attack.

## The fix

The nonce is now a keyed hash, with that number as its key.

## The test

`the_nonce_tells_runs_apart_and_is_not_the_salt_of_the_witnesses_lists`.

## The cost

None. No format changes.
