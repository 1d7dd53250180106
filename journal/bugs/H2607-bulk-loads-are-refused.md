# H2607: several bulk loads into one shard were refused

## How it showed

The known issues listed it. Four `redis-cli --pipe` of 100,000 ZADDs each, on five regions, had 96%
of their commands refused within 2 s.

## The cause

Each connection could take half of the shard's room, and their growing queue passed for an overload.
A refusal is quick, so the rest of each load then met the same. Besides, the kernel let megabytes
wait in each socket, and one mark at a time made that input seem up to twice as old as it was.

## The fix

A connection that sends 2,048 commands without a break is a bulk load. All of a node's loads share
one connection's room in a crowded shard, and count as one in admission. No limit begins while they
hold most places. Their sockets get small buffers, and a backlog has up to twenty marks.

## The test

`several_bulk_loads_into_one_shard_are_slowed_down_and_not_refused` and
`a_steady_backlog_is_not_taken_for_much_older_than_it_is`.
`a_burst_and_then_a_fixed_rate_is_not_refused` brings back a case that was once dropped. It passed
without the fix too, on a machine that could serve that rate.

## The cost

A load moves at most 128 KiB in each round trip to its client. Afterwards its socket's buffer stays
at `net.core.rmem_max`, since the kernel does not take up its own tuning again. A few connections
that overload a node with such bursts are slowed down, where they were refused.

## What remains

The room is counted in commands and not in time. If a shard needs most of the timeout for 16,384
commands and what the sockets hold, some run out of time.

An outside test still had part of four loads of 1 KB values refused, and of twelve loads of small
ones, though far less than before. The likely cause is that a connection counts as a load only after
a turn, and only if its input has not run dry in it. Until then it may take half of the room. Slowing
down every deep connection in a crowded shard would close that, but also changes how an overload is
refused, and was not tried.
