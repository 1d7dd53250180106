# Where the protocol's own time goes in 0.6.0

## The problem

A write was to take 60% of the processor time of 0.5.0. It made 45 to 145 allocations, copied 91 to
173 kB and read the clock 70 times, so we looked for large items in the protocol and the commands.
**We found none.** The machine was busy with builds, and had no counters of instructions. So these are
shares of profiles, and counts by callgrind in the example `worker_cost`.

## The profile

Two nodes a region, TLS, JSON, 96 shards and 20,000 writes a second, with no whole-program optimisation:

| Part | Share of all threads |
|---|---|
| Redis connections, with the kernel and TLS | 17% |
| Links, with the same | 16% |
| The leader's pipeline, with the commands and Lua | 11% |
| Entries on five replicas: abridging, restoring, Raft and applying | 11% |
| Sessions and forwarding | 12% |
| Witnesses, parsing and fetching ahead | 6% |
| The log and the store | 8% |

Copying is 6% and the allocator 6 to 7%, spread over those rows. No caller has more than 0.5% of either.
No function of ours has more than 1% by itself, or 2% of the workers' instructions.

## What was done

| Change | Gain |
|---|---|
| [No entry misses a held record, and fewer scripts are held](held-requests.md). | In a prototype, 2.4 and 1.7 µs. A missed record also made a leader close entries five times as often. |
| A command reads one clock in place of three. Only a read of the socket looks for a suspend. | At most 0.4%, which was the share of those two clocks. |

## Bulk loads

A load's `MSET` of 35 kB crossed each link twice, and was logged twice. Its tag had no home, so it went
to all five witnesses, and only the entry of a write that is at home refers to records.

Letting those entries refer to records too would need a search for fifty values in each request. And a
congested link drops witnesses' copies, so they would be missed just during a load. But four of five
witnesses are hardly ever quicker than the log. So a write with 16 keys and 8 kB, whose tags the client
does not know to be at home, now goes to the leader alone. Its witnesses get it if it is overdue.

| For each player of 50 keys, in three alternate runs | Before | After |
|---|---|---|
| kB sent between nodes | 308, 308, 308 | 187, 187, 187 |
| Processor time, ms | 3.5, 3.6, 3.4 | 2.8, 3.0, 2.9 |

If its tags were at home after all, such a write takes the ordered path once. The answer tells the client.

## What is not worth building

| Idea | Why not |
|---|---|
| Smaller structures, to copy less | The largest single copies are the script's sandbox and values on their way to the log, at 0.3 to 0.6% each. |
| Forwarding without a second decoding | Encoding and decoding forwarded requests take 0.9%. The owner needs the keys anyway. |
| Larger apply batches | A batch is a quarter of a shard's tail, up to 16 MB, and a new leader must index it before it serves. The gain of 3 µs needs eight times that. |
| No probes of the voters in reserve | They are a sixth of the messages only while a session has fewer than 20 reads a second. They also let a read pass a lost packet. |
| No direct answers from followers to writes that should be fast | They are a tenth of the messages with small entries. A write whose witness has died would take another hop. |
| Twice the gap between entries | It would save an estimated 4% with 256 shards on 15 nodes, and about 1% on forty. A write that needs the log unseen would wait 50 ms longer. |
