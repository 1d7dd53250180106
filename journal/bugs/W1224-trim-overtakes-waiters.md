# W1224: a capped list dropped jobs that workers were waiting for

## How it showed

An outside test of everyday use found it. A producer pipelined RPUSH and LTRIM twenty times. Five of
twenty idle workers got a job.

## The cause

The waiters' pops ran behind whatever had reached the leader meanwhile.

## The fix

The leader parks a write that would leave fewer elements than waiters, and runs their accepted pops
itself.

Sending the pops in the session of transactions' steps would also have got them past the parked
write. But a pop that met a lock would then have held up that lock's release. A command across
shards, and the key's expiry, still do not wait. The simulator has no waiters, so this rule has no
scenario.

## The test

`a_waiter_is_served_before_the_command_behind_the_push`.

## The cost

Such a write takes a round trip to the waiter longer, and up to 3 s if the waiter's node is silent.
