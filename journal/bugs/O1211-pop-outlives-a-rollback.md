# O1211: a pop from before a rollback took an element of the restored data

## How it showed

An outside test of backups found it. Two of the backup's three jobs were gone as soon as the cluster
opened.

## The cause

A restore outwaits deadlines, and a waiting pop has none.

## The fix

Leaders end their waits when a restore begins. A waiter that was out of line compares its shard's
gate before it accepts an offer.

## The test

`a_rollback_ends_every_wait_also_at_a_paused_node`.

## The cost

One read for each wait of over half a second.
