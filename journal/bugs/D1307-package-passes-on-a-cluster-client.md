# D1307: the ioredis package passed on an unprotected cluster client

## How it showed

A review of the known bugs found it. `Redis.Cluster` of the package was ioredis's own, which repeats
writes with no token. Our pages offered cluster clients with no word of that.

## The cause

The class inherited the static member.

## The fix

It now throws. The other packages have no such name. The pages say that a cluster client's writes
need ONCE. A node cannot tell a stock library's repeat from a new command, so those libraries
themselves cannot be made safe from our side.

## The test

`cluster_and_sentinel_clients_are_refused` in `clients/tests/cases.py`.

## The cost

None.
