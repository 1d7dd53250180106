# H7860: a starved node started more threads

This bug is fixed. A review of the design found it, and a trial on forty machines showed it.

**How it showed.** Leaders had ten shard threads on eight cores. A node of one core with `workers=8`
had 17 under scripts of a few milliseconds, and their shares added up to the whole core.

**The cause.** Every rule went by the clock. A cheap script that lost its core used up its thread's
share, so its worker counted as costly and got a thread of its own for 3 s. A thread that waited for
a core, or whose whole process had been paused, counted as stuck. Nothing bounded either by the cores.

**The fix.** A worker is set apart only for processor time that it has had, and such workers leave a
core for the rounds. A thread is replaced only if it is blocked, if its job is long, or if a core is
idle. Seats never outnumber cores. [The design](../starved-threads.md) has the figures.

**The tests** are `a_thread_that_only_waits_for_a_core_is_replaced_only_if_another_is_idle` and
`a_node_has_no_more_threads_than_cores`, in `crates/pacing`. The two rules for setting a worker apart
depend on real time and on the whole process's cores, so they were only measured.

**The cost.** Costly scripts on all shards of a node with one core run at half their former rate,
since they no longer get the whole core.
