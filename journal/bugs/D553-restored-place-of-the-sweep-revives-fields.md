# D553: deleted fields came back after the restore of a backup that was taken during a flush

## How it showed

In the restored cluster, a hash of 2,000 fields was deleted and then given one field. It had 2,001.

## The cause

A backup leaves out the header and the fields of a flushed key, but kept the cell that says how far
the sweep had got through its garbage. The restored key began again at generation 0, before that
place. If it was filled and deleted before the sweep came to it, the sweep passed over its fields
and set its generation back.

## The fix

A restore puts the sweep back to the start of each key. That mends older backups too.

## The test

`a_restored_place_of_the_sweep_revives_no_deleted_members`.

## The cost

None, since a restored store has no deleted cells to walk over.
