# O3906: smaller faults

This bug is open. A review of the documents listed its cases.

[The known issues](../../docs/known-issues.md#smaller-faults) describe them. Three have a test.

`known-issues/slow/O3906-hung-disk-meets-the-finalizing.py` finalizes an upgrade beside a hung disk.
That node cannot save the new map, and stops serving.

`known-issues/slow/O3906-clock-is-outside-the-certificates-dates.py` starts a node whose clock is an
hour before its certificate's first date, and the node exits.

`known-issues/slow/O3906-new-session-after-clocks-were-ahead.py` has a shard forget a session while
all clocks are a day ahead. That is the cost of [H3](H3-date-that-was-ahead-stops-a-shards-writes.md).

One case is fixed. Two nodes of five with equally slow disks still led every shard after a minute.
Each took the other's syncs for what is usual, and for the nearest place that it could go to. Syncs
are now compared with the peers' median, and a slow node may go as far as it would if all slow nodes
had died. The test is `two_equally_slow_nodes_of_five_both_give_up_their_shards`, in the simulator.
