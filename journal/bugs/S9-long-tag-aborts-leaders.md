# S9: a tag of 65,537 bytes aborted every leader at every start

## How it showed

A writer named a key with such a tag. The leader took a forged field for the tag's home, and indexed
the regions with it.

## The cause

A cell's name has 16 bits for its tag's length. The executor refused long keys, but the leader read
their tags' cells all the same.

## The fix

The door refuses any key that is beyond the limits or of no known kind, inside a step too
([S1](S1-read-only-user-writes.md)).

## The test

`a_writer_cannot_forge_a_token_a_home_or_a_record`.

## The cost

That of the list in [S1](S1-read-only-user-writes.md).
