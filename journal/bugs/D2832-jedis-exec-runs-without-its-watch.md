# D2832: with the Jedis package, a block ran without its lost WATCH

## How it showed

An outside test of the clients found it. A batch ended in a `WATCH`, and an earlier command needed a
repeat. That repeat's connection broke between the two replies, and the block then overwrote another
client's write.

## The cause

The loss was noted as the connection ended. The batch's `WATCH` was noted only after that, and
cleared the note.

## The fix

The loss is noted when the next connection is made, as in the Python and Go packages.

## The test

`watch_is_lost_with_the_repeat_that_ends_its_batch`.

## The cost

None.
