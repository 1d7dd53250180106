# Six times more data than memory, at the peak rate

## The question for five machines

Forty machines with full disks [completed 133,000 of 600,000 writes a
second](forty-machines-at-0.4.0.md#full-disks-and-little-memory). What uses a leader's cores, memory
and disk at that load, and do the remedies hold? One machine cannot say, since each node needs its own
disk, 12 GB of store and a limit on its page cache. Five machines, one a region, give each node the same
data and load as it had among forty.
