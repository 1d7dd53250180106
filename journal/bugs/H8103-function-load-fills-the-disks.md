# H8103: a FUNCTION LOAD on nearly full disks stopped reads

**Who found it.** An outside test of the operator's tools.

**How it showed.** With 256 shards, one load of 240 kB took 73 of the 101 MiB that were free on every node. All nodes
stalled.

**Cause.** An offer counted as adding a few bytes, but each shard stores all the libraries.

**Fix.** Only the offer of no libraries passes in a shard whose disks are nearly full.

**Test.** `only_a_flush_of_the_libraries_passes_on_full_disks`.

**Cost.** `FUNCTION DELETE` is refused there too, unless it deletes the last library, since it stores the others anew.
The move at finalizing waits for room, while calls go on.
