# S840: a forged token took a gateway's memory

## How it showed

Through the peer port, a user who may write left a `ONCE` token whose reply was 4 MB of nested
arrays. A repeat under that token, on the Redis port, took its node from 125 to 511 MB.

## The cause

It is a sibling of [S835](S835-a-forged-answer-takes-the-leaders-memory.md). A client gives a token
its reply when it records a refusal, and when it releases a lock. The door looked at neither reply,
and a gateway decodes it for each repeat. A list of one item also took the memory of four.

## The fix

A refusal cannot be a list. A released token's reply cannot have more items than fit the limit on
replies, which is 1.4 million. A short list takes only the memory of its items. A writer can still
leave a reply at that limit, which by calculation decodes to about 70 MB.

## The test

`a_token_cannot_be_given_more_items_than_a_reply_has`.

## The cost

The door walks over a released token's reply if it is longer than 1.4 MB.

## The review

It was reviewed by reading only. The limit on replies holds for a whole block, and no item counts
less than 6 bytes towards it, so no honest reply is refused.
