# H2607: several bulk loads into one shard were refused

## How it showed

The known issues listed it. Four `redis-cli --pipe` of 100,000 ZADDs each, on five regions, had 96%
of their commands refused within 2 s. After a first fix, an outside test still had loads refused
that began together, and other clients with them.

## The cause

Each connection could take half of the shard's room, and their growing queue passed for an overload.
A refusal is quick, so the rest of each load then met the same. Besides, the kernel let megabytes
wait in each socket, and one mark at a time made that input seem up to twice as old as it was.

The first fix knew a load only at the end of a turn, and only if its input had not run dry. It also
counted the room in commands alone, so a slow shard's queue could take most of the timeout.

## The fix

After each command, a connection learns how much its node has under way in that shard. It is a bulk
load once it holds a sixteenth of a shard's room, or a 256th if the shard is crowded or limited. A
node's loads share half of the room, or what the shard completes in 0.6 s if that is less. They count
as one in admission, no limit begins while they hold most places, and a limit that others have caused
slows them down without refusing them. Their sockets get small buffers, and a backlog has up to twenty
marks.

A connection that has sent a `ONCE` token repeats what is refused, so it keeps the older rule. It is a
load only if its commands come without a break, and a limit refuses it like any other.

These are single runs of `redis-cli --pipe` on five regions, on a crowded machine. All but the last
are into one shard.

| Loads | Refused after the first fix | Refused now |
|---|---|---|
| 12 of 40,000 ZADDs | 5,568, and another client waited 7.7 s | 0, and it waited 0.4 s |
| 4 of 40,000 values of 1 KB | 6,678 | 0 |
| 40 of 4,000 values of 1 KB | 97,305 | 0 |
| 6 of 1,500 values of 10 KB | 7,571 | 0 |
| 6 of 100 values of 200 KB | 349, and 3 of another client's | 0 |
| 8 of 50,000 short values, over all shards | 0 | 0 |

## The tests

They are in `crates/lab/tests/saturating/overload.rs`:
`several_bulk_loads_into_one_shard_are_slowed_down_and_not_refused`,
`dozens_of_loads_that_begin_together_are_not_refused` and
`loads_of_large_values_through_a_small_log_are_not_refused`. Each counts the writes, and has a
bystander. `a_steady_backlog_is_not_taken_for_much_older_than_it_is` covers the marks.

`a_burst_and_then_a_fixed_rate_is_not_refused` brings back a case that was once dropped. A fast
machine serves its rate, so `a_fixed_rate_beyond_the_shards_is_not_refused_with_or_without_a_burst`
has slower commands. Both already passed after the first fix.

## The cost

A load moves at most 128 KiB in each round trip to its client. Afterwards its socket's buffer stays
at `net.core.rmem_max`, since the kernel does not take up its own tuning again. A load begins with
2,048 commands in a shard, so a pipeline of ten thousand takes a few round trips where it took one. Up
to 64 connections without tokens that overload a node are slowed down, where they were refused.

## The door

The shares and counts above were **replaced** by [the door](../the-door.md), at which any number of loads
wait for room. `hundreds_of_loads_are_not_refused` has 300 of them.

## What remains

A write's deadline counts from its arrival at the node's machine, and a socket takes about 128 KiB
before anything can slow its sender down. If a shard needs longer than the timeout for what its loads'
sockets hold, some of that runs out of time. Counting from later would let a write take effect after
its caller had given it up.
