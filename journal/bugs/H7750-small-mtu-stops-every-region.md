# H7750: one region's small MTU stopped every region

**Who found it.** An outside test of links, with real packets.

**How it showed.** The leaders' links dropped packets of over 1,400 bytes. No region wrote for 60 s, while `status`
said that all shards served.

**Cause.** Heartbeats are short and have a connection of their own, so the leaders still seemed to reach everybody.

**Fix.** The control lane sends a packet of the full size as it connects, and once a second. Such a link is then down
for everybody. The other regions wrote again after 1.4 s. See [links that half work](../half-working-links.md).

**Test.** `short_heartbeats_do_not_keep_a_link_up_that_drops_large_packets`.

**Cost.** 1.5 kB a second each way between nodes that share a shard or a region. The region behind such links serves
nothing until they are mended.
