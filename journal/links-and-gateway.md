# Links, network threads and the gateway

All figures are from one 32-core machine that other builds and tests kept 45% to 100% busy. CPU per
write fell as the machine got busier, since starved threads batch by themselves. So only large
differences mean anything here.

## Silent links

Sixty nodes on one machine have about 240 connections each, and must idle under 5% of a core. Pings
would cost on every one of them for ever. TCP's own timeouts cost nothing, but back off for minutes
and so are slow after a cut.

We chose to check a link only while it is in use: a receiver answers within 500 ms, with an empty
frame if need be, and a sender that hears nothing redials after 3 s (10 s on the log lane, so that a
short stall keeps its connection). Pings were not built, so there is no figure for them.

Bulk lanes are dialed in advance only between nodes that share a shard. Dialing all on first use
would put two or three round trips before a new leader's first append.

Idle, with 60 nodes and 48 shards, over 15 s: 2.3% of a core a node, of which 1.7% is network
threads; 282 open files.

## Pacing: no gain shown yet

A busy network thread sleeps out a 200 µs slot so that work gathers. Reference workload at 10,000
writes/s (`onetrip-lab up --set io_pace_us=N`, then `bench --rate 10000 --seconds 8`), with the
network threads' CPU summed over five nodes and the whole run:

| `io_pace_us` | machine busy | network threads | p50 over the floor, us-east |
|---|---|---|---|
| 0 | 67% | 34.5 s | 3.8 ms |
| 200 | 51% | 36.2 s | 2.9 ms |
| 0 | 74% | 33.2 s | 4.3 ms |
| 200 | 90% | 22.5 s | 28 ms |

An earlier pair at 5,000 writes/s with one network thread gave 15.9 and 18.2 s unpaced, and 15.1 and
12.6 s paced. Runs at 15,000, including a 500 µs slot, were decided by the machine's other load. So
pacing shows no cost in latency, and its gain is unproven. It stays on because it should matter at
rates that this machine could not hold that day; measure it on a quiet one.

A profile at 30,000 writes/s offered had 56% of these threads' time in the kernel, 24% in switching
and waking alone, and no function of ours above 2%.

## The cost of TLS

The first runs with `--tls` were far worse than their neighbours, with medians of seconds, and we
blamed the busy machine. A profile showed half of the generator's time in P-384 arithmetic: the
certificate library's default curve, met in a few hundred handshakes at the start of the load.
Certificates now use P-256.

After that, at 10,000 writes/s, the TLS and cryptography functions are 4.6% of the servers' samples
(`perf record`), and two alternating pairs gave 721 against 756 and 400 against 371 µs a write, with
and without TLS. Medians were within 1 ms in the quieter pair.

## Checking native clients at the door

A native client talks to replicas directly. We could have taught replicas about users, but that puts
them in the simulator and on every gateway's path. Instead the transport decodes and checks the
frames of clients that are not nodes, at the price of decoding those twice. A client's id is a hash
of a key that only its hello carries, so no table of ids is needed to stop one client from posing as
another.

## Long reads

A read that is followed by another command on its key gets a logged copy, reply included, and a
client never gives that up. A test that pipelined 600 GETs of a 1 MB value to fill the gateway's
buffers instead left the shard answering `TRYAGAIN` to everyone for the 15 s that we watched.
Counting each command for the connection's recent reply size did not cure it: the first burst is
sent before any reply is known. The leader now logs an error in place of a long read's reply once
its tail is half full. [costly-requests.md](costly-requests.md) has the rest of the cure.

Two reads of one key still cost a logged write. A stamp on the leader's answers would order them
without one.

## Scripts and cursors

EVALSHA is turned into EVAL at the gateway, from a cache in front of hidden keys. A miss holds up
that connection for one read, which keeps its pipeline in order. A SCAN position does not fit the 53
bits that every client can hold, so the gateway keeps a bounded table of them, and a cursor is good
on one node only.
