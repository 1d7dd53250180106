# Heartbeats among a hundred nodes

A busy or starting node sent every peer ten heartbeats a second. Each held the marks of all nodes,
and the whole map if the peer was silent. So a node's traffic grew with the square of their number.

We ran a hundred nodes on 14 cores, once for each row.

| Change | Without delay proxies, 160 shards | In the lab, with its defaults |
|---|---|---|
| 0.3.0 | Up in 7.5 s. Idle, a node sent 221 kB/s. At 500 writes/s the median took 1,220 ms. | Not run |
| Marks, and maps for silent peers, go eight nodes at a time | 4.0 s, 60 kB/s and 23 ms | Not up after 55 s |
| Also, quick heartbeats go only to nodes that share a shard and to eight others, and judging the date takes linear time | Not run | Up in 25 s. It refused none of 1,000 writes/s, but the cores were full, and the median was 840 ms over the floor. |

A node hears from every peer, so it still hears of each other node's marks about eight times in a
round. A starting peer is told of all. Clusters of up to eight nodes send what they did, and no message
changed its form. A change of condition or load still goes to everybody at once.

We had guessed that the bytes were the whole cost, and the second row showed that the packets were as
bad. Marks on request would have needed a new message. One term is still square: a heartbeat lists the
peers that its sender cannot reach, at a byte or two each.

## Review

This was a reading of the code. Every peer still gets a heartbeat each 500 ms, as in an idle cluster,
and news of a condition, a freeze or a clock goes to all at once. Late news of links can change when
a voter is fenced, but not whether that is safe.
