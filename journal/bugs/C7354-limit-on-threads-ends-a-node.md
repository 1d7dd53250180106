# C7354: a limit on threads ended a running node

**Who found it.** An outside test of the system's limits.

**How it showed.** With room for two more threads, a node panicked at a burst of stale reads.

**Cause.** Its pools started threads on demand, and expected that to work. So did tokio's `spawn_blocking`, the
deletion of old copies, the watch over a stop, the loading of replicas, and RocksDB whenever it divided a compaction.

**Fix.** Each pool and runtime has one thread from the start, and keeps it. Loading does itself what it gets no thread
for, and a look-up without a thread goes by the last answer. Compactions are no longer divided, since RocksDB ends the
process if that fails. RocksDB still starts a thread to recover from a failed write.

**Test.** `a_node_that_can_start_no_thread_serves_on_and_stops_cleanly`. It does not make compactions fall behind, so
that part rests on reading RocksDB.

**Cost.** About ten more idle threads. A store that is far behind merges its newest files on one thread in place of
four, which can slow a bulk load.
That was not measured.
