# W5: TIME went backwards between scripts on one key

**How it showed.** A script that pays a coin for each millisecond since its last run paid 9,213 coins
for 7,975 ms.

**Cause.** `TIME` answered when the request had reached its gateway, and a request from a nearer
region can overtake it on the way to the leader.

**The first fix.** A request that asks the time leaves it in the header of each key that it changes,
and `TIME` answers no less than what the request's keys hold. That kept the fast path. But a script
that changed nothing or deleted its key left no time behind, so an auction could be reported as
over and then take a bid. `EVAL_RO` cannot leave anything in a key.

**The fix.** `TIME` now answers the leader's date. The leader logs the answer in one cell of the
shard, even for a read, and never answers less than that cell holds. So it holds across leaders,
whatever becomes of the key. No client's clock enters the cell, and no key changes for a read. The
headers remain, for a later script that another shard decides. A time over ten minutes ahead is
ignored, so that a wrong date does not stick. A read without locks goes by the date of its last peek.

The date is another in each try of a transaction. So a script that names a field after the time, in
a large key of another shard, would never have the field that it needs. If a run lacks something,
and would lack something else a second later, the script goes by the time in its request and its
keys, as it did before.

**Test.** `crates/sim/tests/expiry/times.rs`,
`time_does_not_go_back_from_one_script_on_a_key_to_the_next`,
`time_does_not_go_back_when_the_key_is_replaced`, and
`a_script_may_name_fields_and_members_of_large_keys_after_the_time`.

**Cost.** A request that asks the time completes by the ordered path: from asia, in 160 ms instead of
150. It waits while the log is stalled, and if it only reads it now costs a log entry. The headers
of the keys that it changes grow by 7 bytes (`FORMAT_VERSION` 8). Other requests pay nothing.

## What is still open

A script across shards leaves its time only in the deciding shard and in the keys that it changes.
For its other keys, the next script is as far behind as its leader's clock is. The script that names
fields after the time can be overtaken by one that changed nothing.
`time_does_not_go_back_in_a_shard_whose_leader_is_behind_the_one_that_decided` shows the first, and
is expected to fail.
