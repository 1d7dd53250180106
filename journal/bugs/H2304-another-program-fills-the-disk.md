# H2304: A node exits when another program fills its disk

## How it showed

This bug is partly open. Our own test took the last bytes of a small disk now and then, and the node
exited within seconds, even if it was idle.

## The cause

A node asks for room before it writes, but cannot keep others from taking it. Some writes did not
ask at all: the routine saves of the node file, and RocksDB's file of options.
The flush before a compaction went by the room of up to a second before.

## The fix

Those two now outlast a full disk, and so does a compaction, which is tried again.

A flush or a write of the log that fails still ends the node. RocksDB seems not to begin a flush
again if its error is cleared, and raft-engine panics in a purge, so we did not try either.
Allocating their files' blocks beforehand might mend both.

## The test

`a_routine_save_of_the_node_file_waits_for_room` and
`a_compaction_that_meets_a_full_disk_stops_nothing`. What is open is shown by
`known-issues/slow/H2304-another-program-fills-the-disk.py`, which is expected to fail.

## The cost

None.
