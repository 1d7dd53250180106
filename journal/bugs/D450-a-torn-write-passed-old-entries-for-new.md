# D450: a torn write in a reused log file passed old entries for new ones

## How it showed

By reading, and then in a test that sizes its writes for it. A start took the torn batch for a whole
one, and the read of entry 1,092 found entry 1,080 and panicked, as it would at every start. An old
entry with the right index, from another shard say, would have been believed. No node and no random
fault case has met it.

## The cause

raft-engine signs a batch's footer with the file's number, but not its entries, which have a checksum
of their own. A power cut can write the footer's sectors and leave those before them as they were.
That needs an old batch of the same size at the same place, which begins about where a block does
and whose footer begins about where a sector does. Writes that are all alike make that less rare.

## The fix

A batch's entries now end with its salted LSN, as its footer already did. A start cuts the newest
file off at a batch in which the two differ. If that batch had been confirmed, the cut is noticed as
any other is. Zeroing a file before its reuse would have doubled the log's writes.

## The test

`a_torn_write_in_a_reused_file_does_not_pass_old_entries_for_new`.

## The cost

About 40 bytes and one more entry in each batch, which is one fsync's worth of writes. `FORMAT_VERSION`
is 10, for the reason below.

## The review

Three nodes went back and forth between this program and that of 04b04c3 sixteen times, under purges
and kills, and nothing was lost or set aside. Entries that the older program wrote have no LSN, so a
file would be guarded only once they had been overwritten. Such a folder is therefore refused now.
