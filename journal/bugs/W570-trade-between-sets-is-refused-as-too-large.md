# W570: a trade of nine items between small sets was refused as over 4 MiB

## How it showed

A script checked nine members, one by one, of a set of 100 in another shard. It always got the error
for too much data. So did one call in nine of a script that added a busy counter's next value to a
set (W571), and one that listed a single rank of a board with very long members.

## The cause

[W10](W10-small-trade-is-refused-as-too-large.md) was fixed for hashes only. A set still learned one
member in each try, and had eight tries. In the last case it was our guess of 2,000 neighbouring
ranks that was too large.

## The fix

A set or sorted set that lacked something gets the same growing room to travel whole as a hash, and
the same 1,000 tries, so the ordinary timeout ends a request that never gets through. If a
transaction is too large, the neighbouring ranks are left out before it is refused. `EXPIREAT` and
its kin carry no values.

## The test

`a_script_that_checks_members_one_by_one_is_not_refused_across_shards` and the two tests after it. A
sorted set in `times.rs` has longer members now, since it must be too large to travel.

## The cost

A later try may carry a whole collection of up to about 5,000 members. If a request has two larger
ones in different shards, each member of one that depends on the last still takes a try.

## The review

On three real nodes that were killed, stopped and paused, some 1,100 trades and checks ran on sets
and boards of 1,500 members in several shards, beside 450 unions and the like with repeated inputs
(S682). No member was lost or seen twice. Some 2,200 scripts that follow chains through large keys
(W665) had the same results as in Redis, and none was refused as too large.
