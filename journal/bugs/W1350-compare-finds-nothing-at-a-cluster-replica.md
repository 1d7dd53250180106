# W1350: `compare.py` found nothing at a replica of a Redis Cluster

## How it showed

A test of the fix for O1328 found it, so no release has it. After a failover of the Redis, steps 1
and 4 at the former primary's address reported no findings, though Onetrip lacked all 100 wallets.

## The cause

A key that gets MOVED is taken for another shard's, and a replica gives that answer for its own too.

## The fix

It refuses such a replica, before it begins and again before it gives its count.

## The test

`test_a_replica_in_a_redis_cluster_is_refused` in `clients/tests/moving.py`.

## The cost

None.
