# H9: no key is served while a backlog is fetched (open)

## How it showed

After a leader died with 458,000 writes in its witnesses alone, the shard answered nothing for 26 s.

## The cause

The new leader lists one page and fetches 4,096 records in each round trip, and serves nothing until
it has them all.

## The fix

None has been tried yet.

## The test

`known-issues/slow/H9-H22-fetching-a-backlog-stops-the-shard.py` shows it, and is expected to fail.
