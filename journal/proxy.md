# The proxy

## The problem

Most games are written in C# or C++, for which we had no package, so their libraries' retries could pay twice. Each of our four packages
relies on one or two versions of a library, and takes one address. The Rust client had a second design of repeats, with a token for each
write, and it pulled in Wasmtime and raft-rs.

## Whose connections

| Option | Why not, or why |
|---|---|
| A few connections to each node, shared by all clients | It has the fewest system calls. But replies come in order, so one client's trade or pop holds up the others', and a slow reader cannot be made to wait by itself. It was only argued. |
| Each client has its own connection to each node | A pool of 200 in a region of 35 nodes makes 7,000 connections, and each first use waits for TLS. |
| **A client borrows a link while that owes it replies** | It was chosen. A client waits only behind its own commands, whose replies are in order anyway. Links with the same login, protocol and name stand in for each other. A WATCH, a subscription, tracking or `READONLY ms` pins one. |

The Rust client has one repeater for all its pipelines, and so shares up to 32 links to each node.

## Order

A node keeps the order within a batch, and not between two. So a batch waits for the earlier ones that share a tag with it, and what comes meanwhile
gathers in it. That is the price of BATCH: a write that follows another on its tag by 10 ms waits 80 ms, where a node would have sent it on. The old Rust
client did not wait, but after a failure it failed the calls that had been overtaken, and could hold a tag for 11 s. Unchanged clients must see no such errors.

Three things keep the price low.

- **Reads of one tag overlap.** The later batch goes on the same link, and its replies are dropped if the earlier one fails.
- **Blocks on one tag go in a batch that says `ORDERED`.** The node runs it as it runs untagged keys. Without that option, each block takes a round trip.
- **A pipeline that is written in pieces is waited for,** for one tick of the timer. Lettuce writes each command by itself, and redis-py each 6,000 bytes.
  Waiting always would add a millisecond to every command, so a connection waits only after a long piece, or after a command has come within 2 ms of one that it must follow.
  Our first rule was any wait within 2 ms of any batch, which a busy connection would always have met.

These are milliseconds from us-east, in three regions of two nodes, on a crowded machine. Each is one run.

| Pipeline | Straight to a node | Through the proxy |
|---|---|---|
| 1 or 10 writes on one tag | 94, 97 | 95, 95 |
| 5,000 on one tag | 287 | 568 |
| 20,000 writes, and as many reads, on as many tags | 673, 304 | 740, 403 |
| 10 and 5,000 untagged writes | 97, 785 | 158, 728 |
| 300 blocks on one tag, which take a package 31 s | 101 | 167 |
| 100 times a script and a `PUBLISH` | 107 | 296 |
| `WATCH`, a read and a block | 173 | 247 |

## A library's own retry

redis-py and go-redis hang up after 5 s, and send the same bytes on a new connection. No token can cover that, since the proxy sees a new call.

| Option | Why not, or why |
|---|---|
| Fail over within 5 s | We do, by leaving a node that is silent for a second, or that has heard from no majority for two. But an outage may last longer. |
| Answer `UNKNOWN` after 4.5 s | It is safe, but every patient client would get errors too. |
| Keep the library waiting with pushes | Only RESP3 has them, and go-redis and asyncio have absolute deadlines. |
| Give the same words the abandoned write's token | The library would notice nothing. But if the words are a new call, it gets an old reply, and an acknowledged `SET` is lost behind another's. |
| **Refuse the same words once, with `UNKNOWN`** | It was chosen, since it is true in both cases. Libraries leave that error to the application. |

A library that gives up within a second is not covered, and we found no way to cover it. Two runs of `echo INCR n | nc -N` give the proxy the very
bytes and hang-ups of a write and its repeat, and must add two. Only the wait before the hang-up tells them apart, and a frozen proxy has not seen it. A full
close does answer our reply with a reset, but by then the repeat may have run. A shorter threshold would move the gap, and refuse honest half closes on every
busy machine. Redis doubles such a write at any timeout. The limit stands among the assumptions of PROMISES.md.

The hold after a pause was 100 ms. On a starved machine that could pass before any socket was read, so it is now ten rounds of the runtime, of 10 ms each.

## What went wrong on the way

- `HELLO COMPACT` does not apply to a batch's groups. So the Rust client speaks RESP3, and tells pairs and nil arrays by their commands.
- A proxy that woke to find both a pop's element and its client's hang-up wrote the element to the dead socket. It now looks at the hang-up first.
- After `RESET`, a `PUBLISH` still counted the subscriber, whose link had only been closed. The comparison with redis-server found it.
- The fault check expected the feed to show each of a pipeline's writes to one key. A batch runs them as one block, as it does for the packages.
- Connections that came and went each dialed a link, and left it under their own name until the pool was full. A spare link is now reset and set up anew.
- A proxy that was frozen for 7 s doubled each of redis-py's writes, 6 of 6. It read a write and its hang-up together, took that for a half close, and ran both the write
  and the library's second send. After a pause of a second it now takes no command for 100 ms, and never runs what a client has hung up on meanwhile. Asking the kernel for
  the input's age would not do, since a second send on a pooled connection may be read before the first one's hang-up.
- Half-sent commands took 920 MB under a bound of 512, since their buffers grow by doubling, and they were never closed.
- Floods took 1,070 MB under a bound of 512, and 240 under 64. Returning freed memory at once, without huge pages, left 209 of the 240. Not counted were the plan's
  waiting batches, the room that a large reply or word leaves in a buffer, and a block's settings. With those the peaks are 546 and 102, of which an idle proxy takes nearly 30.
  To return memory at once made values of 100 KB cost 2.4 times the processor time. A delay of 10 ms cost nothing, but let the peaks reach 756 and 181. So the delay is dropped only
  while an eighth of the memory is taken. The peaks are then 607 and 104.

## What it costs

With one node on loopback and `redis-benchmark`, on cores of which others took 45%, a lone `GET` took 0.12 ms longer at the median, and a lone `INCR`
0.20 ms. The proxy used 50 µs for each single command of 50 connections, two thirds of it in its four system calls, and 4 to 6 µs for each in pipelines of 32.
In the reference workload at 2,000 writes a second it used 169 µs for a write and its read, beside 829 in the nodes.

## Moves and walks

RedisShake 4.2.0 copied 200,000 keys through a proxy while its node was stopped and then killed, and `compare.py` found no difference. That took 150 s with
the usual order, and 27 s as a user with `--order tag`. `compare.py` now needs one round trip for a thousand small keys, and 30 µs of processor time a key with
hiredis. On six crowded cores that also ran five nodes it compared 14,000 keys a second, so the target of 50,000 is not shown.

A `SCAN` now walks up to 16 shards side by side, and a lone scan of one key gives a 32nd of it. These are seconds from eu, on those cores.

| | Local Redis | Before | Now |
|---|---|---|---|
| `redis-cli --scan`, 200,000 keys | 0.5 | 37 | 2.2 |
| `ZSCAN`, 200,000 members | 1.3 | 30 | 6.4 |
| `HSCAN`, 100,000 fields | 0.8 | 20 | 9.3 |

`HSCAN` misses five times Redis's time, since each page walks over all the names, and the steps that are left pay for only 3,500 values.

## The last measurements

These are from eu, with five regions of one node and 16 shards. Nodes and clients shared four or eight cores, of which others took 51 to 75%. Each is one run.

`compare.py` took 6.6, 7.9 and 11.2 s for 200,000 small keys with 32, 16 and 8 jobs, and 14 to 17 s when the machine was busier. With 32 it used 49 µs of processor time
a key, so 50,000 keys a second need 2.5 cores for it alone. We changed nothing, since no gain could have been told from the noise.

Through redis-py, walks over 200,000 keys, 200,000 members and 100,000 fields took 1.4, 4.9 and 5.6 s. A local Redis took 1.0, 1.2 and 0.55.

A package's pipeline of wide `ZADD`s on one key becomes a block that meets the limit on steps, and is halved again and again. Nodes must all form the same groups, so
we looked for a cure in the client, and found none. These are seconds for 96 commands of 1,000 members on one tag.

| How it is sent | Seconds |
|---|---|
| A plain pipeline | 2.1, 2.5 |
| The package, in batches of 2, 4 and 8 commands | 10.0, 10.7, 12.2 |
| One batch, with `ONCE` on each command | 18.1 |
| The same with `ORDERED` | 11.8 |

The package as it is took 50 s for 200 such commands, against 10 for a plain pipeline in the same run. Shorter batches might halve that, but would slow down loads of many keys.

## Its tests on a starved machine

With 32 clusters at once on four shared cores, and a disk whose syncs were said to stall for up to 30 s, 7 of 24 rounds of the proxy's 16 tests failed. All the failures were in
`a_connection_keeps_its_state…` and `a_client_that_reads_nothing…`. The first took a second, rightful invalidation for a wrong reply, and killed a region without waiting
until all nodes had been let in. The second did not check its first write. After those repairs, 12 of 12 rounds passed with 24 clusters on eight shared cores and a disk in memory.
The harsher run was not repeated. Both tests still need the cluster to answer within 60 s.
