# S792: readers' costly scripts that ask the time stopped trades on their keys

## How it showed

A read-only user ran a costly script that asks `TIME` on two wallets, on 100 connections to five
regions. Every trade between those wallets then ended in `UNKNOWN` after 10 s. Beside the flood of
[S666](S666-readers-decision-keeps-its-locks-in-the-queue.md), 40 connections were enough. With
commit b542b10 no trade took over 0.5 s. None of this was released.

## The cause

Since [W5](W5-time-goes-backwards-between-scripts.md) such a read takes locks, and a decision runs
only one costly script. Locks go to the oldest, so a trade waited behind all the readers that had
come before it, and they stayed until their own timeout.

## The fix

A gateway answers such a read with `TRYAGAIN` once it is 3 s old, if it has given way or others wait
for its keys. A trade is then the oldest after about 3 s. In the same cases the slowest took 3.7 and
5.5 s, and none failed.

## The test

`readers_costly_scripts_that_ask_the_time_do_not_keep_a_trade_from_its_keys`, and
`a_readers_script_that_asks_the_time_may_take_long_if_it_is_in_nobodys_way` for the exception.

## The cost

A read-only user's scripts that ask the time across shards, and share keys with others, fail after
3 s where they had 10. That includes a deep pipeline of them, and those that wait out a failure.

## The review

With five regions and a cheap script, no read was refused among 20 readers and 8 traders on two
keys, nor among 12 readers while a node was paused. Pipelines of 1,000 were served whole. One of
3,000 took 3.3 s, and 182 of its reads were refused though nobody else was there. The rest kept their
order. That stays, since a gateway cannot see a trade that waits at another.
