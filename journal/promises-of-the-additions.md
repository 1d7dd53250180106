# The promises of what 0.7.0 adds

Three outside tests listed these from the manual, without its authors' help, so they are model-labelled. Numbers such as P4 are those
of the outside list of 0.6.0's promises. A name in brackets is a case that broke the promise then, and [the scoreboard](scoreboard.md)
says what became of those.

## The core

### Streams
1. (PROMISES) An entry keeps the id that its XADD was told, through replays, failovers and restarts. Ids rise in the order of the entries.
2. (PROMISES; differences) An entry that a group has delivered stays pending until it is acknowledged, also if its caller has gone or got `UNKNOWN`.
3. (differences) Under `ONCE`, a repeat of XREADGROUP gets the same entries. P4 and P33 hold for blocking reads. [paused-group-read, once-xread-with-dollar]
4. (differences) The fifteen commands on streams answer as Redis 7.0 does, but for the listed differences, once the cluster is finalized. [delayed-delivery, blocking-xread-is-not-tracked]
5. (differences) XADD takes one round trip, also in a block or a script. Trims and work at a stream's ends cost the same at any length.
6. (differences) An automatic id has the time at which the XADD reached the caller's node, unless the stream has a later id.
7. (differences) `~` trims exactly, up to its LIMIT.
8. (differences) An entry may have 1 MiB, and a group's or consumer's name 1 KiB. One command gives out about 60,000 short entries. A blocking read takes 1,024 streams.
9. (differences) XREADGROUP and XAUTOCLAIM stop at 5,000 entries or 4 MiB, whatever COUNT says. DELCONSUMER is refused if more are pending. [group-read-of-a-backlog]
10. (differences) A blocked read gets an entry about a round trip after the XADD is acknowledged, and its nil a round trip after its timeout.
    Excepted: an entry that is removed at once, and any order among consumers on different nodes. [nil-of-group-reads, blocked-xread-answers, second-blocking-read]
11. (differences) A blocked read whose group goes gets `NOGROUP`.
12. (differences; journal/streams.md) `$` misses only what is added between two calls, and means the same in a repeat. [once-xread-with-dollar]
13. (feed.md) The feed shows each change of a stream's entries, counters, groups, consumers and pending entries.

### Regions with only gateways
14. (growing.md) Their nodes serve every command. [gateway-region-cannot-track]
15. (growing.md) They write to the nearest majority of voters in one round trip, or in the round trip to the leader if that is further. Such a write survives as P1 says.
16. (growing.md) Any number of their nodes may fail without harm to the other regions.
17. (PROMISES) They count towards no minority or majority, and neither do their clocks.
18. (growing.md) They keep no key on their disks.
19. (growing.md) Every read there goes to the leader, even with `local_reads` or after `READONLY ms`.
20. (growing.md) One can be added to a finalized cluster while it serves, up to seven regions in all. `region remove` removes its nodes and closes it.

### Elections
21. (protocol/recovery.md) A leading node sends a pulse every 20 ms. The term changes after 190 ms of silence, plus what pulses were lately late by. So a starved machine or
    a lossy link gets the whole election timeout. If the leader's connection closes, the campaign begins at once.
22. (CHANGELOG) At light load, a write through a leader whose machine dies takes about 0.6 s.
23. (protocol/recovery.md) A candidate runs the advance copies of requests only if it wins, with deadlines by its clock. So P4, P8, P9 and P33 hold for them.

### Reads and other commands
24. (CHANGELOG) Up to seven pipelined reads of one tag are one request. No page lists a change of their replies, order or limits, so P9, P13 and P121 hold. [joined-reads]
25. (differences) `SET IFEQ`, `ZRANK WITHSCORE` and `HSCAN NOVALUES` answer as in the later versions that have them.
26. (differences) `WAIT` never waits. It answers the number of other regions in a majority, which have every acknowledged write.
27. (differences) Outside scripts and blocks, later pages of SSCAN and ZSCAN have a 32nd of the members, up to 8,000, and those of SCAN up to about 32,000 keys from several
    shards. P37 and P38 still hold. [pipelined-second-page]
28. (CHANGELOG; differences) A script may build 10,240 keys, and runs twice for that. This replaces the 256 of P41.
29. (differences) After `READONLY ms BEHIND`, a connection's reads also see all writes that were acknowledged before that command.

## Clients

### The proxy

1. **Once, in order** (PROMISES; proxy; README). With any unchanged Redis client, each call is applied at most once and in order, and is repeated through other nodes and regions until it is answered. [abandoned-write-lands-after-the-next]
2. **Giving up** (PROMISES; proxy). After `--repeat-for` (60 s) with no reply a command gets `UNKNOWN`, or `TRYAGAIN` only if none of its sends can take effect. A write's deadline (P33) counts from the send itself. [voided-reads-never-end]
3. **A library's own repeat is refused** (PROMISES; proxy), unless the proxy has crashed or the library gave up within a second. For two minutes, the next write with the same words from that machine gets `UNKNOWN` and is not sent. Blocking pops and `XREADGROUP` are exempt. [busy-ioredis-resend-runs-twice, ioredis-script-resend-runs-twice, third-send-runs-again, long-pipeline-resend-runs-twice, stalled-game-resends-and-pays-twice, answered-write-gets-the-next-refused]
4. **Failover** (proxy). It leaves a dead node at once, and a frozen or cut-off one after about 2 s. The connection stays open, with its login, protocol, name, `READONLY ms` and subscriptions. A blocking pop keeps its turn.
5. **What a client can notice** (proxy) is only this: an `EXEC` is aborted if its `WATCH` was lost, a cache is told to drop everything, messages are lost during a move, and a `PUBLISH` whose node dies gets `UNKNOWN` and is not repeated. [read-only-xread-skips-entries]
6. **It is as a node** (proxy, "How it differs") but for the listed differences, so P9, P11, P13, P26, P105, P111 and P112 hold through it. [half-close-drops-commands, failed-exec-loses-its-watch, pipelined-evalsha-misses-its-eval, client-order-connection-is-ignored]
7. **Its own freeze** (proxy). After a freeze of a second or more, it does not run what a client has hung up on meanwhile, even by a half close.
8. **Its crash** (proxy) loses no acknowledged write. Each write under way takes effect within `request_timeout_ms` or never. Only a popped element whose reply was on its way is lost. A caller's own `ONCE` survives it.
9. **SIGTERM** (proxy). It closes each connection between two calls, and puts back what waiting pops have taken. What is unanswered after 20 s gets `UNKNOWN`. [stop-cuts-a-pipeline-that-runs-again]
10. **Who gets in** (proxy). Only on loopback, or with `--allow-no-password`, is a client with no password served as the proxy's user. A client's own `AUTH` goes to the nodes, and then the proxy needs no password.
11. **Finding nodes** (proxy). It learns all nodes from `--to`, uses its region's while any is well, sends each command to the node that holds its key, and follows a restore into a new cluster only through listed nodes.
12. **Memory** (proxy). `--memory-mb` bounds all buffers, and the process takes at most 100 MB more. At half, pipelines wait, and a client that holds much and stalls for 5 s is closed.
13. **Operating** (proxy; deploying step 5). SIGHUP reads `--tls-ca` again. `--http` serves `/healthz`, `/readyz` and `/metrics`, with `onetrip_proxy_unknown_total` and `onetrip_proxy_far_sends_total`. The systemd unit works as printed.
14. **Waiting** (proxy). A command waits for an unanswered one on its tag, unless both only read or they came together. A pipeline in pieces is waited for about a millisecond. Commands that came together on a tag run as one block.
15. **Messages** (PROMISES; known-issues). A message reaches a subscriber at most once and in its publisher's order across moves, unless both their nodes fail within the timeout, or a script builds the word `PUBLISH`.
16. **Refusals** (proxy). `CLUSTER` and `BATCH` are refused. In `MULTI`, an unknown command or a wrong number of arguments is refused at once, and anything else with `EXECABORT`.
17. **Speed** (proxy). It adds 0.1 to 0.2 ms. One thread serves about 20,000 single commands a second, or 200,000 in pipelines.

### The Rust client

18. It leaves a failed node as the proxy does (about 2 s, where P91 has 4 s), and opens at most 33 connections to a node (rust-client).
19. A call waits for an unanswered one that it must follow, unless both only read one tag. Calls that gather meanwhile go out together. A `PUBLISH` waits for all earlier calls, and holds up a later script (rust-client).

### Streams

20. The 15 listed stream commands answer as Redis 7.0 does, but for the listed differences, once the cluster is finalized (differences; CHANGELOG). That holds through the proxy and the packages too. [second-xread-of-a-pipeline-does-not-wait]
21. An entry keeps the id that its `XADD` was told, and ids rise in the order of the entries. An automatic id has the time at which it reached the node, unless the stream has a later id (PROMISES; differences).
22. An entry that a group has delivered stays pending until it is acknowledged, also if its caller has gone or got `UNKNOWN`. Under `ONCE`, a repeat gets the same entries (PROMISES; differences).
23. A blocked read gets an entry about a round trip after its `XADD` is acknowledged, and nil a round trip after its timeout. It may miss only an entry that is removed at once, and with `$` what is added between two calls. A read whose group goes gets `NOGROUP` (differences). [read-only-xread-skips-entries]
24. `XADD` takes one round trip, in a block or script too. Trims and work at the ends cost the same at any length. `~` trims exactly, up to its `LIMIT` (differences).
25. An entry may have 1 MiB, and a group's or consumer's name 1 KiB. A command gives about 60,000 short entries. `XREADGROUP` and `XAUTOCLAIM` stop at 5,000 entries or 4 MiB. A blocking read takes 1,024 streams (differences).
26. RQ, Socket.IO's streams adapter and BullMQ (with a tag in its prefix) work with their default settings (clients).

### Moving from Redis

27. RedisShake writes through a proxy, so a node's restart only delays the copy. If it stops, the copy can be begun again after a `FLUSHALL` (moving-from-redis).
28. `compare.py` compares and repairs streams, with their groups and pending entries, in both directions, where P143 had it report them as misfits. It runs up to 32 processes (moving-from-redis; CHANGELOG). [compare-takes-round-trips-for-each-stream]

### Others

29. `ZRANK WITHSCORE`, `HSCAN NOVALUES` and `SET IFEQ` answer as in later versions of Redis (differences).
30. `BATCH ... ORDERED` keeps the order of all its commands. `FROM id epoch` keeps the order of messages across connections (clients).
31. After `READONLY ms BEHIND`, reads also see all writes that were acknowledged before that command (differences).
32. `COUNT` holds only for a `SCAN`'s first page, and later ones have up to about 32,000 keys. Later pages of `SSCAN` and `ZSCAN` have a 32nd of the members, up to 8,000 (differences).

## Operating

### Regions (growing.md, PROMISES.md, `onetrip region --help`)

1. `region add NAME --gateways-only` needs a finalized cluster, and is refused beyond seven regions in all.
2. Such a region holds no data, keeps no key on its disks and does not vote. Neither its nodes nor their clocks count towards any minority or majority.
3. Its nodes serve every command, and write to the nearest majority of voters in one round trip, or in the trip to the leader if that is longer. [gateway-behind-a-cut-link-has-no-feed]
4. Its every read goes to the leader, even with `local_reads` or after `READONLY ms`.
5. Any number of its nodes may fail without harm to the other regions.
6. `region remove` removes its nodes and closes it. A voting region cannot be removed.
7. In `region move`, each shard serves on and keeps its old copy until the new one has caught up. The old nodes may be stopped once the command says so.
8. An interrupted move can be run again, and can be turned back halfway by naming the old nodes. It needs a finalized cluster.
9. The same command replaces a region that is lost for good.
10. A move that would give a place a majority of the copies is refused with nothing changed, unless `--insist` is given.
11. A cluster from `init --copies 5` can move its regions out one at a time. Two, two and one survive any one place, and five places survive two.
12. A moved node is a node like any other, so P7 holds for it with the config that `init --add` wrote. [moved-node-with-new-place-cannot-rebuild]

### Shards that move by themselves (maintenance.md, configuration.md)

13. Once finalized, if two nodes of a region differ by a quarter of the mean for `balance_after_s` (60), they exchange a few shards at a time. With 0 they never do.
14. The cluster serves throughout, and every other promise holds meanwhile. [balancer-fills-the-disks]
15. A shard that has moved stays for 30 times `balance_after_s`.
16. Nothing moves while a node is down, coming or going, nor in a region with a cordoned node.
17. `shard move` pins the shard, so that only the next `node add`, `remove` or `replace` there may move it. `shard unpin` ends that, and `status --json` shows `pinned_to`.

### Backups and restores (backups.md)

18. `restore --leave-out` restores no key of a listed `{tag}`, and no listed untagged key. Every other key is restored. [leave-out-drops-more-than-named]
19. The replies that tokens keep come back all the same, and go after `once_ttl_s`. The other side of an erased player's trade stays.
20. A line that is one key of a tag, or has spaces at its ends, is refused with nothing changed. A restore that broke off is finished only with the same list.
21. Backups, restore points, `restore --match` and salvage hold streams whole: entries and ids, counters, groups, consumers, pending entries and times to live.
    (Only a comment in the code says that `--match` loses when consumers were last seen.)
22. A stream's entry keeps the id that its `XADD` was told, through failovers, restores and salvage.
23. P78's "no request from before runs" covers blocked `XREAD` and `XREADGROUP`. [stream-read-outlives-a-rollback]

### The feed (feed.md)

24. Every change logged after finalizing has a `time` and a `transaction`. `time` is when its shard logged it.
25. The changes of one command, script or block share a `transaction`, in whatever shards they are. [feed-deletes-a-new-groups-consumer, for `FLUSHDB` and jobs]
26. A backup's keys come with the backup's time, and each with a transaction of its own.
27. `--match` and `MATCH` give just the changes of matching keys, the backup's too, and the cursor passes the others. A pattern has up to 256 bytes.
28. Applying `xadd`, `xdel`, `xtrim`, `xsetid`, `xgroup`, `xconsumer`, `xpending`, their deletions and their `staged_` kin rebuilds a stream. [feed-deletes-a-new-groups-consumer]
29. What the first changes after a backup repeat does no harm, for streams too. [feed-from-backup-adds-an-entry-twice]
30. If any word of an entry is not UTF-8, all its `fields` come in Base64.

### Rebuilds (capacity.md, CHANGELOG)

31. A node that has fallen behind needs room for only one shard beside its old copy, and takes fewer at a time if room is short.
32. A rebuild by whole tables survives a crash at any point, and 0.5.0 opens its result until finalizing.

### Shared configs and Kubernetes (configuration.md, kubernetes.md)

33. `name`, `data_dir` and the four addresses may take `${VARIABLES}`. One that is unset or empty is an error. Nothing else is said to change. [shared-config-ignores-revocations]
34. `init --kubernetes` writes values that all regions share. If all pods start within half an hour they create the cluster, and later they need `onetrip bootstrap`.
35. A pod is added by raising `replicas` and `node add`, and removed by `node remove` and lowering it. A gateways-only region is another release of the chart.
    (The page does not say that no node can be added in that first half hour.)
36. `helm upgrade`, one region at a time with `status --wait` in between, upgrades or changes a setting.

### The upgrade (CHANGELOG)

37. Until finalizing, streams, `SET IFEQ`, `ZRANK WITHSCORE`, `HSCAN NOVALUES`, the feed's `MATCH`, `onetrip region add` and `move`, and balancing are refused or off.
38. To go back, only `quic` and `erase_within_s` need be deleted from the configs. (`balance_after_s`, `bootstrap_unasked` and variables are new too.)
