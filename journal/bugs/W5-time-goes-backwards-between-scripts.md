# W5: TIME went backwards between scripts on one key

**How it showed.** A script that pays a coin for each millisecond since its last run paid 9,213 coins
for 7,975 ms.

**Cause.** `TIME` answered when the request had reached its gateway, and a request from a nearer
region can overtake it on the way to the leader.

**Two fixes that fell short.** The first left the time in the header of each key that a script
changed. That kept the fast path, but a script that changed nothing or deleted its key left no time
behind. The second had `TIME` answer the leader's date, and logged that in one cell of the shard. A
script across shards still left no time in the other shards.

**The fix.** `TIME` answers the leader's date, but no less than it has answered on any of the
request's keys. Each key's shard keeps that time in one of 65,536 cells, chosen by the key's hash,
and logs it even for a read. Locks carry it to the deciding shard, and releases carry the new time
back. A read across shards that asks the time takes locks. A time over ten minutes ahead is ignored,
so that a wrong date does not stick. Headers no longer hold a time.

The date is another in each try of a transaction. So a script that names a field after the time, in
a large key of another shard, would never have the field that it needs. It is told when it was sent,
or else [a later time that is rounded up](W330-script-that-names-a-field-after-the-time-starves.md).
That is why a shard has many cells: with one, any script on the shard would overtake it.

**Test.** `crates/sim/tests/expiry/times.rs`, `crates/commands/tests/times.rs`,
`time_does_not_go_back_from_one_script_on_a_key_to_the_next`,
`time_does_not_go_back_when_the_key_is_replaced`, and
`a_script_may_name_fields_and_members_of_large_keys_after_the_time`.

**Cost.** A request that asks the time completes by the ordered path: from asia, in 160 ms instead of
150. It waits while the log is stalled, and if it only reads it costs a log entry, and locks if it
spans shards. It reads and writes a cell of 11 bytes for each key. Those cells stay, and come to
720 kB a shard at most. A script across shards is searched for a call of `TIME`. One that has such a
call pays for its locks even if it does not reach it, and one that hides it takes a try or two more.
Steps that carry no time are encoded as before.

## The review

The review of the second fix finished it as above, and found W330. It also saw that the time in a
header fed the shard's cell, and could have come from a client's clock, or from a wrong date long
before. That went with the headers' times.

No way was found to keep the fast path for scripts that write. Such a script must know what was told
to reads on its keys, which no witness has seen, and its replay must come to the same time.

A writer that forges a step can set `TIME` up to ten minutes ahead on keys that it could overwrite
anyway, and on those that share their cells. A restore leaves the cells behind.

A second review attacked the finished fix. In the simulator, 21,892 scripts asked the time on one to
three keys, while leaders lost power and nodes' dates jumped by up to 1.8 s. None was told less than
an earlier one on its keys. Whatever reads a cell completes by the ordered path and is never
replayed, so sharing cells cannot make a replay disagree. The review found
[W360](W360-crowd-of-scripts-that-ask-the-time-times-out.md).

On a real node, a read-only user's scripts, `EVALSHA`, `MULTI`, repeats under `ONCE`, the feed,
`DBSIZE`, `FLUSHDB` and a restore into the flushed cluster all behaved. Backups of b542b10 and
f25aecf, each taken with 20 such scripts under way, restored with their sums intact.

The forged time became [S650](S650-a-writer-puts-time-ahead.md).
