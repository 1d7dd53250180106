# Staying at the floor on a network that loses packets

With packets of 1,500 bytes, 0.5.0 falls seconds behind at 0.01% of loss ([the baseline](real-packets.md)).
There are two causes. CUBIC takes each lost packet for a full link, and TCP holds up everything behind
a lost packet for a round trip. A busy link sends 12,000 packets a second, so at 0.1% it is held up
most of the time.

All figures are from `onetrip-lab experiment lossy-links` and its neighbours: 50 s, nodes that are not
root, no link-time optimisation, single runs. They are for players' writes in the worst region, in ms
over the floor. The ten cores were shared with builds, which alone put p99 at 144 ms with no loss. So
the lab ran under `chrt -r 1`. Processor time varied by a tenth from run to run, and includes that of
the large SETs beside the players.

## The result

| Design | Loss | p50 | p99 | Refused | µs a write | Bytes a write |
|---|---|---|---|---|---|---|
| 0.5.0 | 0 | 5.2 | 21 | 0 | 676 | 13,850 |
| | 0.1% | 9,900 | Failed | 209,232 | | |
| TCP, as a clean link still is | 0 | 4.5; 4.0; 3.7 | 14; 18; 12 | 0 | 635; 712; 642 | 10,050 |
| TCP with BBR (`quic = "never"`) | 0.01% | 4.5 | 123 | 0 | 568 | 10,300 |
| | 0.1% | 50 | 219 | 0 | 562 | 12,350 |
| | 1%, without `chrt` | 179 | 457 | 0 | 522 | |
| Second sends on 16 TCP connections | 0.01% | 6.1 | 31 | 0 | 694 | 15,310 |
| | 0.1% | 16 | 89 | 0 | 653 | 15,930 |
| **QUIC with parity** | 0.01% | 8.0; 6.1 | 21; 20 | 0 | 703; 882 | 11,330 |
| | 0.1% | 9.5 (30 s); 5.9; 6.3 | 32; 24; 20 | 0 | 765; 800; 837 | 11,310 |
| | 0.1%, later | 6.2; 8.0; 9.3 | 189; 27; 124 | 0 | 875; 931; 983 | 11,450 |
| | 1% | 7.8; 7.3 | 83; 30 | 0 | 887; 889 | 12,710 |

The bytes leave out headers and resends. In the three pairs of runs that were back to back, QUIC took
11%, 18% and 36% more processor time than a clean link's TCP, and 12% more bytes. So a link uses it only
from its first lost packet until a minute after its last. Of that time, Reed-Solomon is about a fortieth
of a leader's and encryption a hundredth. The rest is spread thinly over packets and copies.

**Two of the three later runs missed the target.** The machine's load was 160 to 190 by then, and the
leading node was full. In the one whose logs were read, it was judged slow and handed shards off for ten
seconds. The other has the same pattern. Their median seconds had a p99 of 17 and 24 ms. Writes were as
quick as usual until the verdict, which was for a lag of 111 ms. That is about the 100 ms for which `chrt -r`
lets a busy thread keep a core from another, so it may be the method's fault. Or QUIC's extra work may tip a
node that is already full. This needs a run on a quiet machine, without `chrt`.

### What the bad runs have in common

Four more runs at 0.1% were made while other work took cores. All missed, in the order of the wire's own
lateness, which only a want of cores causes.

| Share of the cores that went to others | The wire's lateness at p99, ms | p99 over the floor, ms |
|---|---|---|
| 38% | 11 | 137 |
| 22%, on eight cores | 47 | 12,600 |
| 48% | 89 | Failed |
| 50%, a quarter of it to the host | 129 | Failed |

So the rig needs about five whole cores, and a run whose wire is milliseconds late says nothing of the
transport. But a profile of the third showed a fault of ours. A starved receiver loses packets in bursts. After
each read it then tried to repair every group with a gap, at a cost of groups times symbols times gaps, and
decoded groups that a resend was about to fill. That took over 8% of all the rig's time, just when it had
none. Now only the first gap is repaired, and then the next.

After that, one run had 152 ms with the wire 16 ms late. Three under `chrt -r 1` kept the wire within 1.1 ms, and
had a p50 of 6 to 7 ms and a p99 of 43, 209 and 43. **So those did not show the target.** Their misses were single
seconds or short runs of them, in which writes took about 100 ms more. A run with no loss had two such seconds too,
and a p99 of 31. In the last run the leading node said that it was full, no UDP socket overflowed, and the bad second
came as the host began to take time. The cause of the longer spells is not known.

### On a quiet machine

The tail was the machine's. These runs are of ee1266c0, with no change of the transport and without `chrt`. A machine of
32 cores ran three at a time and nothing else, each as `taskset -c TEN_CORES onetrip-lab experiment lossy-links --loss L
--scratch /dev/shm/NAME`. None is left out, and none refused a request. A star marks the round in which the host
withheld 64 s from the cores, where it withheld 7 s in the second and under 1 s in the others.

| Loss | p50 | p99 | The wire's lateness at p99 | µs a write |
|---|---|---|---|---|
| 0 | 5.4*; 3.4; 4.1 | 17*; 8.4; 10 | 1.8*; 0.9; 0.6 | 669*; 615; 633 |
| 0.01% | **11.0***; 8.0; 7.3 | 32*; 21; 19 | 3.6*; 3.0; 1.4 | 850*; 813; 747 |
| 0.1% | 9.8*; 8.6; 8.0; 7.2; 6.4; 7.8 | 35*; 23; 20; 21; 16; 20 | 3.5*; 2.9; 1.3; 1.3; 1.3; 1.5 | 821*; 819; 733; 749; 750; 759 |
| 1% | 14.2; 10.7; 9.5 | 66; 51; 60 | 4.2; 2.4; 1.9 | 878; 850; 820 |

At 0.01% and 0.1%, at most two seconds of a run had a p99 that was 35 ms over the usual median in two regions. The
worst median was mostly that of us-east, whose node leads and takes the large SETs too. In `narrow-link`, 0.62% of the
packets were dropped, and the link carried 91 of its 100 Mbit/s. In two pairs of `cold-failover`, the slowest write took
760 and 767 ms cold, and 769 and 758 warm. Release 0.5.0 was not run again.

## Which messages need order

The protocol is safe in any order, but slower. A write that overtakes the one that it follows takes the
ordered path. An entry that overtakes its witness record is sent again whole. An append that overtakes
another is rejected. Beneath the protocol, a link's zstd stream needs order, and a receipt or a timestamp
must come before the messages that it covers, which is a rule of safety.

The first plan was a QUIC stream or datagram for each batch, so that a loss delays only its own writes.
Arithmetic ruled that out. A write depends on six to nine packets, so at 0.1% nearly 1% of writes would
wait a round trip, beside the 0.55% that take the ordered path anyway. Redis replies come in order too.
So p99 needs redundancy. And once losses are repaired within milliseconds, order costs next to nothing.

## QUIC with parity

Each direction stays the one stream of frames that TCP carried. The receiver reads quinn's stream out of
order, and fills gaps from Reed-Solomon symbols that follow as datagrams, after 12 ms or 56 kB. Nothing
above the transport changed, and the simulator's model of a link still holds.

| Choice | Why |
|---|---|
| Reed-Solomon, not one XOR for ten packets | By calculation, two losses in one group would hold a busy link up 0.6% of the time. Surviving two in 46 takes fewer bytes, and leaves 0.05%. |
| Symbols of 480 bytes over the stream's bytes | The library does not say where its packets begin. |
| Parity for two more losses from 0.25% | By calculation, a busy link would otherwise be held up a third of the time at 1%. It was not measured alone. |
| `quinn`, not `quinn-proto` by hand | It is far less code. A packet can wait one round more, when its connection is on another reactor than the socket. |
| A congestion window of our own | quinn's CUBIC collapses as the kernel's does, and its BBR does not yield to loss. |
| The TCP connection introduces the QUIC one, and stays | One way of authenticating serves clusters with and without TLS. A firewall only means that no offer is taken up. A dead process is still noticed at once. |
| No QUIC where TCP's packets are over 9,000 bytes, or on a node that is short of cores | Forty times the packets would cost more than the loss. This was not measured. |

A burst that takes more of a group than its parity covers still holds the link up for a round trip.

UDP may stop while it is in use. At first each connection then waited for its own timeout, which is 10 s
on the log's lane, since its switch to TCP went by the dead carrier. Writes stopped everywhere for 4 to
6 s, or for 15 s under light traffic or on a busy machine. Probably the limit on a backlog hid the longer
wait in the other runs. Now a connection with QUIC open gives up after 2 to 2.5 s without an answer, on
any lane, and ends all such connections on its path, even idle ones. They are dialed again on TCP. A
frame that is stuck half-way no longer earns answers, which could make its connection look alive.

| What stops | Longest gap in writes before, in s | After |
| --- | --- | --- |
| All UDP is dropped | 4.6 to 15.2 | 2.8 to 3.4 |
| Sending UDP is refused | 4.7 to 5.1 | 2.9 to 3.0 |
| Datagrams of 1,024 bytes and more | 4.9 to 10.9 | 2.4 to 3.7 |
| UDP to one node | 3.4 | 2.4 to 2.9 |

The cost is that a peer which is paused for as long loses these connections too, and QUIC for a while.
Sending the lost bytes again by TCP would spare the new connections, but needs a copy of all in flight.

## Second sends on TCP

[The patch](ordinary-networks-second-sends.patch) applies to 434a865b. It puts each batch of the client
lane on two of 16 further connections, and the receiver takes the first copy. It needs no UDP. But a lost
packet holds its connection up for a round trip, in which that connection is given more batches, so at
0.1% both copies are often late. Like the QUIC design, it keeps the stream's order. Giving that up would
help it, at the costs above. It sends 55% more bytes, and the log would need as much again.

It lost at 0.1%, and was not kept. It would still give a cluster that cannot open UDP a p99 of 31 ms at
0.01%, where that now has 123.

## Backing off

A link is taken for full once it loses over 3%. The round trip's growth would tell sooner, but a change of
route looks the same for minutes, and CUBIC on a lossy link is the worse mistake.

| On 100 Mbit/s that are offered more | Packets dropped |
|---|---|
| CUBIC alone (0.5.0) | 0.07% |
| Judged every 400 ms, and CUBIC for 4, 8, 16 s and so on; without `chrt` | 3.4% |
| Judged at each loss, and CUBIC for 4, 16 and 64 s; without `chrt` | 0.64% |
| **CUBIC for 2, 16 and 64 s, if the link is full again at once** | 0.49% |

The last was for bursts of loss, which look like a full link for a moment. In `flickering-link`, an outage
of 0.2 s every 10 s refused nothing, and each cost a second or two of slower writes. At first, two outages in
five sent the link back to TCP for many seconds, since any backlog of a second counted against QUIC. Now only
one counts during which the window must shrink again, and that happened in none of five. A link that is both too small and lossy has not been measured. It should
alternate between BBR and CUBIC.

## Warm windows

A new connection over a long path sends zeros, which any release reads as empty frames. It fills three
quarters of its window once a round trip, until that holds 1,000 packets. Only nodes that share a shard do
so. Among 175 nodes, each would otherwise send about a gigabyte as it starts.

The first attempt left a third of the windows at 36 to 250 packets, and one failover took 5.2 s on a very
busy machine. CUBIC's HyStart had ended slow start at a few milliseconds of jitter. So a connection warms
under Reno. The control link was left cold at first, and the failover then took 85 and 133 ms longer than
with `initcwnd 1000`. With it warmed too, three pairs had 1,054 against 1,023 ms, 1,082 against 1,030, and
1,065 against 1,078. Two later ones had 1,064 against 1,014, and 960 against 1,014. In 0.5.0 it was 1,572 against 993.

## Moving away from a lossy link

The first rule counted a lossy link's round trip twice. With one region losing 1%, leaders and witnesses
left it, and asia's median rose from 6 ms over the floor to 72. With all links losing 1%, witnesses moved to
idle links until those too were found lossy, which is the p99 of 83 above. So a link on QUIC now counts
15 ms more, and only one that waits for resends counts twice. Leaders also prefer the free region with the
fewest lossy links. One outage used to raise the share of lost packets enough to move a witness for ten
minutes, so the share must now be reached in twelve seconds out of 32. In `lossy-region` all 32 shards
then leave the region, and p50 stays within 6 ms. In one run of two in which the other free region also took
the large SETs, 16 stayed, probably because its node was full.

## The log's four connections

With BBR, one connection could carry the log, which would save about 3 µs a write. They stay, since a host
without the settings of `deploy/` needs them, and since spilling over from one to the next would reorder
appends just when the first is backlogged.

## Checks

The lab's proxies carry UDP and lose one datagram in 500, so `onetrip-lab check --set 'quic="always"'`
covers QUIC, though a stall of the log passes it by. Seeds 62 (with TLS), 63 (two nodes a region) and 61
(40 s) kept every promise. Seeds 61 (70 s) and 64 (60 s) failed after their faults had healed: the
checker's last pipeline of 16,384 untagged reads got `TRYAGAIN` for want of time. Seed 61 failed in the
same way with `quic = "never"`. Such a pipeline usually takes 3 s, with QUIC and without. The cause was not
found.
