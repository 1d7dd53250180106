# H7: pipelined writes of many keys stalled every replica at once

## How it showed

Two `MSET`s of 10,000 keys, and a `DEL` of half of each, held every witness for about 10 s.

## The cause

The witness's index had a short hash of each key, and checked a match by decoding the record that it
pointed at. It kept only the last record that it had decoded, and the `DEL`'s keys alternated
between two.

## The fix

The index has a hash of 64 bits, with a random seed, and believes it. If two keys ever share one, a
witness refuses a write that it could have taken, and that write completes by the ordered path.

## The test

`recording_decodes_no_earlier_record`.

## The cost

Every witnessed write passes through this index. An entry takes 24 bytes, as before. Recording does
less, and dropping a record looks each key up twice instead of once.

## The review

Five other shapes of pipeline held no witness. The reproducer once had a client of the pipeline's own
node and shard wait for 4 s, on a crowded machine. That client queues behind the pipeline, which had
twice the room that it was meant to have ([H836](H836-a-pipeline-of-many-keys-gets-others-refused.md)).
That is the likely cause, but it is not proven: such waits came again only when nine nodes shared a
core, and then in the control too.
