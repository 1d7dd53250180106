# W320: after two failovers, a replay saw a key alive and a later one gone

## How it showed

A review of [W201](W201-pipelined-blocks-see-a-key-past-its-time.md) wrote it as a scenario, which
failed `Serializable`. A write on two keys reached two witnesses, and the next leader left it out.
Before its barrier, that leader expired one of the keys for a read, and then died. The third leader
heard other witnesses, and replayed the write. It found the other key alive, which had ended
earlier.

## The cause

The date of an expiry cannot be logged before the barrier, since completed writes must not be
replayed by it. So the leader kept that date in memory until its barrier, and it was lost with that
leader, though the expiry was committed.

## The fix

Nothing expires before the barrier. A request that meets an overdue key waits for it. A
transaction's lock or decision gives way instead, as it does for a stalled replay, because the
barrier may need a release that is behind it in its session.

## The test

The scenario `nothing_expires_before_the_barrier`, with the break `EarlyExpiryIsUndated`.

## The cost

After a failover, a request on a key that is overdue waits until the replay has ended. That takes a
few round trips, or a few seconds if a replay waits for a lock. No format changes.
