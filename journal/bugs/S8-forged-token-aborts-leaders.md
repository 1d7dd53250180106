# S8: a writer's forged token aborted every leader at every start

## How it showed

A release gave a `ONCE` token both a timer and a time to live that was over. The next request on it
failed an assertion, and so did each replay.

## The cause

A release adopted any header. The token went into a pack, so a command found it overdue, but there
was no cell to expire.

## The fix

A change must be one that a decision could have made (`Change::are_possible`). A token's header must
be as a request leaves it, and a user's key gets no timer, mark, or time or size beyond the limits.
The door checks a client's releases, and a decision checks what it records, since its carried values
may be forged too. A token that was forged before, and comes in a backup, gets an error instead of
the assertion.

A writer can still give its keys fields that contradict their headers. Commands on those keys may
then give errors or odd answers until the keys are deleted.

## The test

`a_writer_cannot_forge_a_token_a_home_or_a_record`, and
`a_writer_stops_no_node_and_spoils_no_backup`.

## The cost

A decision across shards decodes each header that it writes back once more.
