# H15: an `Answer` never completed once its client was dropped

## How it showed

A function sent a command and returned its `Answer`, dropping the last `Client`. The answer never
came, though the command had been applied.

## The cause

Dropping the client closed its links and stopped its timer, and nothing ended the commands that were
under way.

## The fix

An `Answer` or a `Pending` keeps the client running until it is dropped itself.

## The test

`an_answer_comes_though_its_client_was_dropped`.

## The cost

Each `Pending` holds one more reference count. The gateway uses none for commands on data.
