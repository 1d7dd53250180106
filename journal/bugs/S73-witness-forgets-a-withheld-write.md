# S73: a witness could hold two sessions' writes to one key

## How it showed

In 1 of 8,000 schedules with the forger's steps, an honest step that had its quorum was replayed to
another result.

## The cause

The witness's index pointed at a session's newest record on a key, and expected the records to go in
order. The hostile client gave one write only to the witnesses, and had a later one committed. The
key then seemed free, and the withheld write was replayed ahead of the honest one.

## The fix

The index counts a session's records on each key.

## The test

`a_record_keeps_its_key_when_a_newer_one_goes_first`.

## The cost

See [H7](H7-witness-holds-the-thread.md).
