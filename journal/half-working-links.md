# Links that half work

## The problem

Nodes judge a link by its heartbeats, which are short and have a connection of their own. Outside tests with real packets
found networks on which those pass and the data does not. Each was worse than a cut. The aim is that such a link is mended or
counts as cut within 5 s, and that a busy machine is never taken for one.

## A small MTU

| Option | Verdict |
|---|---|
| Count a peer as unreachable while its log lane times out | That takes 10 s, and would unseat leaders under overload. |
| Dial again with smaller packets | It would mend the link, but each connection must first stall, and the end that dials is not always the one that stalls. Not built. |
| **Pad the control lane with a full packet once a second** | The other regions wrote again after 1.4 s, in place of never. |

A control lane that is on QUIC follows the smaller MTU by itself. The lanes that are still on TCP then stall, and are dialed
again every 3 s until they have moved too.

## Forgotten flows

The control lane times out after 3 s, and could take all lanes with it. But a peer that is paused for 3 s would then lose its
log's queues and windows. The kernel can tell the two apart, since a paused peer's kernel still acknowledges.

We first asked for two resends of one packet. On a busy machine the timer for resends was over a second, and 2 runs of 8 still
stopped for 9 and 14 s. Asking also for 2 s without any acknowledgement missed a cut in one direction, where the peer's
own resends still arrive. So one unanswered resend is enough, beside the 3 s without an answer. A relay that ends TCP
hides this evidence, and leaves the old 10 s.

## Throttled UDP

A policer passed 2.4 Mbit/s, and a client wrote bursts of 4 MB. These are the slowest bursts after the first 15 s.

| Rule | Seconds |
|---|---|
| Leave QUIC once its window has been full for a second | 10, or a failure |
| Dial again once a byte has waited 2 s at a shrinking of the window | 6.3 |
| Dial again once the rest would take 3 s at the present window | 5.6 and 3.4, with a failure just before |
| **The same for the whole path, and refuse the peer QUIC too** | 2.0, 2.0 and 2.2 |

With the first three, the request found the jam, then each of the log's four connections found it for itself, and QUIC was
tried again after 6 s. The control lane is left to switch in its own time, since its end would start elections. The very
first burst, which finds the jam, still took 3.5, 6.2 and 6.5 s on a machine with four times as much work as cores.
