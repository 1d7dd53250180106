# The journal

Each entry records a design decision: the problem, the options with their numbers, and what failed.
Entries describe the code as it was when they were written. For how it works now, read
[docs/protocol.md](../docs/protocol.md) and [ARCHITECTURE.md](../ARCHITECTURE.md). Entries marked
**Replaced** describe a design that is gone. Older entries use [older words](#older-words).

The work that followed a102b47 reached the main branch as one commit, f3cb5e9. The commits that
entries name from that time, such as 22cadea and 56c09de, were steps towards it and are not in the
repository.

[The scoreboard](scoreboard.md) has the bugs of the release in progress, as fixed or open. [That of 0.6.0](scoreboard-of-0.6.0.md)
has its targets, as met or missed.

## Writes and witnesses

- [write-paths](write-paths.md): Raft, the paper's CURP and named witnesses, compared on one build.
- [sessions-and-following](sessions-and-following.md): why a session's own writes never conflict.
- [order-within-a-tag](order-within-a-tag.md): keeping a connection's commands on a tag in order.
- [order-without-tags](order-without-tags.md): keeping the place of a command whose key has no tag.
- [chains-as-a-shortcut](chains-as-a-shortcut.md): why a pipeline's commands no longer share each other's fate.
- [one-date](one-date.md): from when a time to live counts.
- [deadlines](deadlines.md): why a write that was held up cannot overwrite a later one.
- [held-sends](held-sends.md): counting that deadline from the client's send, on slow links too.
- [arrivals](arrivals.md): bounding when a write arrived, for any number of sockets.
- [held-requests](held-requests.md): what it costs to hold requests back from a machine that may have been frozen.
- [forwarding](forwarding.md): how a region's gateways came to share one session for each shard.
- [homes](homes.md): when a player's home region moves.
- [stalls](stalls.md): what latency and memory do while the log is stalled.
- [client-packages](client-packages.md): making stock libraries safe to retry, with `BATCH`.
- [proxy](proxy.md): making any library safe from a process beside it, and what a library's own retry may get.
- [long-replies](long-replies.md): reads that bring more than their connection can hold.
- [local-reads](local-reads.md): linearizable reads at home, under leases that every commit waits for.
- [services](services.md): stale reads, blocking pops and pub/sub, outside the protocol.
- [waiters-in-the-log](waiters-in-the-log.md): the lines of blocking pops, in their keys' headers.
- [folded-waiters](folded-waiters.md): lines of thousands of waiters, silent nodes and put-backs.
- [custody](custody.md): keeping an element that cannot go back yet.
- [order-of-messages](order-of-messages.md): what a repeated PUBLISH answers, and order across connections.
- [tokens](tokens.md): how ONCE tokens are kept cheaply.
- [wrong-answers-of-tokens](wrong-answers-of-tokens.md): three bugs around ONCE tokens.

## Transactions across shards

- [transactions](transactions.md): the first design. **Partly replaced:** it is now the fallback.
- [trades](trades.md): leaders that finish a transaction among themselves, and reads without locks.
- [writes-behind-locks](writes-behind-locks.md): deadlines that hold behind a lock, at no cost to writes.
- [trades-under-load](trades-under-load.md): why trades missed their targets on real processes.

## Leaders, members and failures

- [failover](failover.md): changing leaders quickly under load.
- [pulses](pulses.md): replacing a silent leader in 0.6 s, but not one that only stumbles.
- [health](health.md): working around hung disks and links that are down.
- [splitting-the-leader](splitting-the-leader.md): one large object made into parts that own their
  state.
- [placement](placement.md): placing leaders by load and by health.
- [membership](membership.md): replacing a voter while the fast path stays open.
- [moving-shards](moving-shards.md): the cluster map, and how fast shards move.
- [cluster-settings](cluster-settings.md): users and settings in the map, and revoking a password
  on a node that is away.
- [changes-without-their-author](changes-without-their-author.md): changes that outlive their node, and reach every client.
- [gateway-regions](gateway-regions.md): regions that hold no data, with no new format.
- [balancing](balancing.md): moving shards off a busy node, without going to and fro.
- [kubernetes](kubernetes.md): one config for many nodes, and a first start with no hand work.
- [seats-and-places](seats-and-places.md): three copies in one region, and what the data survives.
- [leases-of-removed-nodes](leases-of-removed-nodes.md): who may vouch that a map is current.
- [peak-at-0.1.0](peak-at-0.1.0.md): the first release at peak load, with failures.
- [catching-up](catching-up.md): a node that returns at peak load.
- [rebuilds](rebuilds.md): why a lost node was never rebuilt under load.
- [quick-rebuilds](quick-rebuilds.md): copying a cold store from the nearest replica, and resuming.
- [counting-keys](counting-keys.md): DBSIZE without a walk, and sweeps that leave players alone.
- [failures-unnoticed](failures-unnoticed.md): where the slowest write's time goes when a machine
  dies, returns or is starved.
- [leaders-under-load](leaders-under-load.md): late entries, hiccups, moves that made things worse,
  and real power cuts.
- [failures-at-peak](failures-at-peak.md): losing a leader, a disk or half the cores on real
  machines.
- [frozen-machines](frozen-machines.md): clocks that stood still, and the date in small regions.
- [old-disks](old-disks.md): empty and old disks. **Partly replaced** by the next entry.
- [waits-after-restarts](waits-after-restarts.md): the waits that remain, with designs for them.
- [fence](fence.md): serving without a dead region after restarts, and readmission without an election.
- [resumed-copies](resumed-copies.md): why a copy of a shard names the history that it is of.
- [members-note](members-note.md): which emptied nodes may answer for their lost voters.
- [vouching-and-bootstrap](vouching-and-bootstrap.md): who may vouch for a disk, or create a
  cluster.

## Overload and limits

- [leader-under-load](leader-under-load.md): the first collapses. Its admission rule was
  **replaced**.
- [overload](overload.md): when requests are refused, and when they only wait.
- [twice-the-best-rate](twice-the-best-rate.md): cheap refusals, pauses, and old repeats.
- [onset-and-end-of-overload](onset-and-end-of-overload.md): why refusals begin no sooner, and how they end.
- [credits](credits.md): leaders grant what they can run, and the rest waits unsent.
- [the-door](the-door.md): waiting in the sockets, refusing in one place, and saying when to return.
- [one-deadline](one-deadline.md): answering every command in time, wherever it waits.
- [a-fair-door](a-fair-door.md): a line and a debt for each shard, and the model that judges them.
- [buffers-for-slow-leaders](buffers-for-slow-leaders.md): why one slow leader stopped a cluster.
- [slow-machines](slow-machines.md): moving a slow machine's clients, and its leaders only for want of room.
- [starved-threads](starved-threads.md): what a node does when its threads lose their cores.
- [forty-machines-at-0.7.0](forty-machines-at-0.7.0.md): where the time goes before and after those changes.
- [closed-in-a-surge](closed-in-a-surge.md): why a surge closed connections, and how soon repeats should return.
- [paying-the-debt](paying-the-debt.md): pacing repeats by the leader's queue, and refusing early for a slow shard.
- [memory](memory.md): keeping a node within its budget.
- [costly-requests](costly-requests.md): requests that are short to send and costly to run.
- [budgets](budgets.md): bounding what one client can take.
- [one-budget](one-budget.md): shares that add up, and how users share the buffers.
- [growing-without-end](growing-without-end.md): four things that used to fill the disk.
- [ageing](ageing.md): whether memory, descriptors and files level off.

## Commands and features

- [data-layout](data-layout.md): how keys are stored. Its way of running scripts was **replaced**.
- [script-sandbox](script-sandbox.md): why Lua runs inside WebAssembly.
- [collections](collections.md): sets and sorted sets as counted trees.
- [streams](streams.md): ids that a replay repeats, an index over positions, and reads that wait.
- [lists](lists.md): a cell for each element, and runs of ids in the header.
- [built-keys](built-keys.md): scripts that use keys which their request does not name.
- [more-commands](more-commands.md): floats, bits, HSCAN and counting keys.
- [jobs](jobs.md): renaming, trimming and combining a million members, as a staged generation.
- [flushdb](flushdb.md): a write that names no keys and has no bound.
- [what-a-move-changes](what-a-move-changes.md): finding what Redis holds and Onetrip cannot.
- [cluster-clients](cluster-clients.md): a slot map for Redis Cluster clients.
- [change-feed](change-feed.md): reading changes from the shards' logs.
- [backup](backup.md): a backup that is consistent across shards.
- [parallel-backup](parallel-backup.md): folders and S3, using every node, and resuming.
- [restore-points](restore-points.md): restoring to a time or a few players, and salvage.
- [functions-in-shards](functions-in-shards.md): changing the libraries at one instant, and refusals that spend no token.
- [caches-and-functions](caches-and-functions.md): tracking, functions, and turns for WATCH loops.
- [diagnostics](diagnostics.md): finding slow scripts and hot keys, and a disk that fills.
- [restoring-in-place](restoring-in-place.md): what a restore deletes, and keeping users out from
  the start.
- [choosing-a-node](choosing-a-node.md): which node the operator's tool believes.

## Storage

- [write-ahead-log](write-ahead-log.md): the guards that we put around raft-engine.
- [stream-of-records](stream-of-records.md): one batch of witness records a round, for all shards.
- [damaged-files-and-slow-restarts](damaged-files-and-slow-restarts.md): cut files and power cuts.
- [formats](formats.md): pinned bytes, and data that each release wrote.
- [upgrades](upgrades.md): two releases side by side, and closing the way back.
- [dropping-0.4.0](dropping-0.4.0.md): what old clusters become, and a release number in each request.
- [maintenance](maintenance.md): cordons, moving a shard by hand, and renaming a region.
- [store-tuning](store-tuning.md): what RocksDB costs, and its options.
- [disk-stalls](disk-stalls.md): why fsyncs took 50 to 100 ms.
- [big-data](big-data.md): more data than memory, at light load and at the peak.
- [six-times-the-memory](six-times-the-memory.md): why forty full machines failed at the peak rate.
- [warm-leaders](warm-leaders.md): followers that keep a cache, and what still waits for the disk.
- [full-disks](full-disks.md): one account of a disk's room, and what it does not cover yet.
- [garbage](garbage.md): the space of overwritten values.
- [zstd-tables](zstd-tables.md): one layout for all values under 32 KiB, at half the size.
- [cold-players](cold-players.md): a leader's memory, what its cache admits, restarts and logins.
- [erasure](erasure.md): the space of deleted data, and when its last trace is gone.
- [who-may-delete](who-may-delete.md): every path that deletes stored data, with its proof.
- [many-nodes](many-nodes.md): heartbeats among a hundred nodes.
- [cache-misses](cache-misses.md): what the leaders' caches keep, and where their memory comes from.
- [leader-and-store](leader-and-store.md): caching what is absent, and compressing the store.

## Threads and the network

- [new-data-path](new-data-path.md): the roofline, and a plan to halve what a write costs, with
  each step's gain.
- [cost-of-the-workers](cost-of-the-workers.md): a measure that repeats, what waking a thread costs,
  and the cost of 256 shards and of trades.
- [one-round-for-a-thread](one-round-for-a-thread.md): what each worker's round costs, the memory that
  a bulk load left, and 256 shards as the default.
- [client-and-wire](client-and-wire.md): scripts as hashes, fewer probes, and why a leaner client
  saved little time.
- [closing-the-peer-port](closing-the-peer-port.md): only nodes send steps, and the Rust library
  repeats pipelines over the Redis port.
- [workers-own-sessions](workers-own-sessions.md): one owner for a shard's replica and sessions, and
  what 256 shards cost.
- [rounds-on-a-busy-machine](rounds-on-a-busy-machine.md): how late rounds were lost, and what a round's length costs.
- [one-kind-of-thread](one-kind-of-thread.md): a thread that reads, works and then writes.
- [one-buffer-a-round](one-buffer-a-round.md): why requests that are never copied would gain 2%, and what else was tried.
- [pacing-once](pacing-once.md): one round for a whole node. **Replaced** by one-kind-of-thread.
- [pacing](pacing.md): a pacer for each thread. **Replaced** by pacing-once.
- [profile-guided-build](profile-guided-build.md): a build guided by a profile takes 18% less
  processor time. How the release build comes to use one.
- [bad-seconds](bad-seconds.md): why a bulk load made nodes hand off their shards, and what happens
  at 200,000 writes a second.
- [network-threads](network-threads.md): what the network threads cost, and what little came off.
- [Fitting threads to the cores](threads-and-cores.md). Fuller threads, longer rounds on a crowded machine, and why the log stays uncompressed.
- [entries-between-regions](entries-between-regions.md): entries that refer to records, fewer of
  them, and links that compress.
- [packed-json](packed-json.md): shorter JSON under TLS, with sizes that test no guess.
- [safe-sizes](safe-sizes.md): every place where a length could test a guess.
- [lossy-links](lossy-links.md): what one link that loses packets does to a cluster.
- [real-packets](real-packets.md): a network of namespaces in the lab, and what 0.5.0 does on it.
- [ordinary-networks](ordinary-networks.md): BBR on loss, warm windows, and QUIC with parity against second sends on TCP.
- [half-working-links](half-working-links.md): small MTUs, forgotten flows and throttled UDP.
- [extra-threads](extra-threads.md): what a thread does when it comes to lead two shards.
  **Replaced** by pacing-once.
- [surroundings](surroundings.md): a stuck log, slow names, pipes, open files and full ports.
- [links-and-gateway](links-and-gateway.md): idle links, TLS and the gateway. Its pacing was
  **replaced**.
- [server-structure](server-structure.md): how the server's files were untangled, and what is still
  written by hand.
- [size](size.md): how much the core has grown, and what that bought.
- [work-for-each-request](work-for-each-request.md): fewer messages and allocations, and their gain.
- [cpu](cpu.md): where processor time went. Its ways of batching were **replaced** by pacing.
- [cores](cores.md): an earlier way to pin threads to cores. **Replaced** by pacing.
- [slack](slack.md): delaying links that nobody waits for. **Replaced** by pacing.

## Checking

- [simulator](simulator.md): what a random schedule holds, and how it is judged.
- [model-check](model-check.md): checking the rules exhaustively.
- [fault-check](fault-check.md): judging a real cluster under faults, with every run.
- [promises-list](promises-list.md): all that is promised, and how each promise is checked from outside.
- [reproducers](reproducers.md): the cases that first showed those bugs, all run again.
- [promise-checks](promise-checks.md): every run of an outside checker against that list, up to 0.2.0.
- [promises-of-0.3.0](promises-of-0.3.0.md): those runs for 0.3.0, with a check of its new promises.
- [promises-of-0.4.0](promises-of-0.4.0.md): those runs for 0.4.0, with verdicts on its changed tests.
- [promises-of-0.6.0](promises-of-0.6.0.md): what 0.6.0 promises beside 0.5.0, and the runs that checked it.
- [promises-of-the-additions](promises-of-the-additions.md): what the proxy, streams and regions promise.
- [bugs](bugs.md): each bug that a check found up to b542b10, and its regression test.
- [cost-of-the-fixes](cost-of-the-fixes.md): b542b10 measured against the code with its bugs fixed.
- [bugs/](bugs): one file for each bug since then, named by its id and its symptom.
- [leads-after-0.4.0](leads-after-0.4.0.md): suspected bugs, and where the checks fall short.
- [time-of-the-tests](time-of-the-tests.md): where `./test` spent its time, and what was cut.
- [loosened-tests](loosened-tests.md): verdicts on tests that were loosened after they failed.
- [changed-tests-of-0.6.0](changed-tests-of-0.6.0.md): verdicts on the tests, judges and promises that changed.
- [changed-tests-of-0.7.0](changed-tests-of-0.7.0.md): those verdicts for 0.7.0.
- [intermittent-failures](intermittent-failures.md): tests that failed now and then, and their
  causes.
- [following-the-guide](following-the-guide.md): the guides and examples, tried as they are written.
- [readers](readers.md): what two newcomers could and could not learn from the documents.
- [load-generator](load-generator.md): a load generator that checks every answer.
- [honest-workload](honest-workload.md): scattered players, logins, quick repeats, and drivers for trials.
- [delay-proxy](delay-proxy.md): wide-area delays on one machine, without root.

## Measurements

[docs/results.md](../docs/results.md) has the latest ones. These are of earlier commits still.

- [results-of-0.7.0](results-of-0.7.0.md): slow machines, overload and the workloads beside 0.5.0, with each target.
- [results-of-0.6.0](results-of-0.6.0.md): etcd and Valkey behind the same delays, and the rooflines.
- [where-the-time-goes](where-the-time-goes.md): the phases, shares and stragglers of the main job on many machines.
- [full-size-trial](full-size-trial.md): two billion keys at the peak rate on 130 machines, and why some requests were refused.
- [growing-to-175-nodes](growing-to-175-nodes.md): budgets and workers of added nodes, changes of the map, and starts.
- [forty-machines-at-0.6.0](forty-machines-at-0.6.0.md): the peak, twice the peak and failures, beside 0.5.0.
- [forty-machines-at-0.4.0](forty-machines-at-0.4.0.md): the peak, failures and full disks.
- [cost-of-0.5.0](cost-of-0.5.0.md): what the fixes to 0.4.0 cost, measured and added up.
- [cost-of-the-data-path-in-0.6.0](cost-of-the-data-path-in-0.6.0.md): a flat profile, and six ideas that it rules out.
- [cost-of-0.3.0](cost-of-0.3.0.md): two comparisons of 0.1.0 with 0.3.0, on one machine.
- [cost-of-0.2.0](cost-of-0.2.0.md): two comparisons of 0.1.0 with 0.2.0, on one machine.
- [data-path](data-path.md): forwarding, tokens and pacing together, on up to forty machines.
- [data-path-baseline](data-path-baseline.md): the same workload before those three changes.
- [earlier-results](earlier-results.md): every target, as measured over many earlier commits.
- [results-before-0.1.0](results-before-0.1.0.md): the runs on five and forty machines that followed those.
- [forty-machines](forty-machines.md): the first runs at 600,000 writes a second.
- [baseline](baseline.md): comparisons with the first version that served requests.

## Older words

[names](names.md) has the protocol's old and new words, and how a refactoring is shown to change no
behaviour. Outside the protocol, some entries still use these:

| An entry may say | The code and the documents now say |
|---|---|
| cut, seal, silence (of a backup) | marker, confirmation, reply pause |
| slot (of time), turn (of a thread) | batch interval, round |
| turnstile, shredder, courtesy | fairness limiter, delete scheduler, IO priority |
| stranger, pump, strand | unauthenticated connection, connection, stripe |
