# W3141: The Rust client's `PUBLISH` overtook its pipeline's writes

## How it showed

In an outside test of the clients, a subscriber found up to 3 of 20 announced keys missing.

## The cause

The client keeps order by tags, and a message has none. So it went out at once, on another connection.

## The fix

A pipeline holds a message back until its earlier calls have been answered. Its messages share a tag.

## The test

`a_message_waits_for_its_pipelines_earlier_calls`.

## The cost

Each call takes its pipeline's lock for a moment.
