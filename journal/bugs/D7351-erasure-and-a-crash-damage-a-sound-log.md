# D7351: a round of erasure and a crash damaged a sound log

**Who found it.** An outside test of storage, in release 0.6.0. Our own tests had met it too, but we believed that no release had it.

**How it showed.** A lone node that was killed or stopped just after a round of erasure never started again: "the write-ahead log has lost
some of its records". It took 2 to 17 kills.

**Cause.** The round copied the log's newest file while its last batch was yet to be indexed. That batch's records then counted as copied,
though the copies had their old values, and the file was deleted.

**Fix.** The round [closes the file and waits for the write under way](../intermittent-failures.md#a-round-of-erasure-that-lost-a-confirmed-batchs-keys)
before it copies. The reproducer now passes 60 kills.

**Test.** `a_write_that_is_indexed_during_a_round_does_not_count_as_copied` stops the writer before it indexes, and lets it go between the
round's reading and its marking. It fails without the wait.

**Cost.** None.
