# S835: a forged answer took a leader's memory

## How it showed

Through the peer port, a read-only user sent one request of 4 MB. The leader grew from 87 to 411 MB,
and its shard's thread worked for 250 ms, before it refused the reply as too long.

## The cause

A request may hold an answer in place of a command, which is how a gateway puts its own commands in
a block. This one was an array of four million `OK`s. The leader decodes such an answer whole, and
no meter counts that.

## The fix

The list of [S1](S1-read-only-user-writes.md) leaves out a request with an answer that is a list,
inside a step too. The Rust client's own answers are all errors. Gateways are not screened, and
`MULTI` counts each item of theirs against the size of the request.

## The test

`a_block_cannot_bring_a_list_for_the_leader_to_decode`.

## The cost

The door looks at each call of a request once more.

## The review

A reply's tag is one byte, so it has no longer encoding. Blocks with lists that the gateway answers
passed through each of three nodes, in one shard and across shards, and again under their `ONCE`
token. By reading, neither forwarding nor a replay meets the door. A token's reply was another place
for a forged list ([S840](S840-a-forged-token-takes-a-gateways-memory.md)).
