# O3906: smaller faults

This bug is open. A review of the documents listed its cases.

[The known issues](../../docs/known-issues.md#smaller-faults) describe them. Four have a test.

`known-issues/slow/O3906-hung-disk-meets-the-finalizing.py` finalizes an upgrade beside a hung disk.
That node cannot save the new map, and stops serving.

`known-issues/slow/O3906-clock-is-outside-the-certificates-dates.py` starts a node whose clock is an
hour before its certificate's first date, and the node exits.

`known-issues/slow/O3906-new-session-after-clocks-were-ahead.py` has a shard forget a session while
all clocks are a day ahead. That is the cost of [H3](H3-date-that-was-ahead-stops-a-shards-writes.md).

`known-issues/slow/O3906-two-slow-nodes-keep-their-leaders.py` slows the disks of two nodes of five.
They still led every shard after a minute, where one such node gave its shards up within seconds.
