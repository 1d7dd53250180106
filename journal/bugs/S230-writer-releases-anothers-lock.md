# S230: a writer could tear another client's trade

## How it showed

It was found by reading. A step that meets a lock is told the id of the attempt that holds it. With
that id, a writer could release the lock before the changes were written back, decide the attempt in
its client's place, or delete its record, so that the other locks were taken for an abort. An
acknowledged trade was then applied in one shard and not in another.

## The cause

A node checked that a request was in its sender's name, but not that the attempts inside it were.

## The fix

An attempt's id holds the id of the client that began it. A node now refuses a user's step that names
an attempt of any other client, and closes the connection. Only nodes finish others' attempts.

A writer can still tear a trade of its own, which is no more than writing the keys one by one.

## The test

`a_writer_cannot_take_a_step_of_another_clients_transaction` sends each step from another client,
and then from its own. The other tests of hostile users now put their attempts in their own names, so
that none is refused for this reason alone.

## The cost

A node decodes the id of each lock and release from a Rust client once more. Requests through the
Redis port are not touched.
