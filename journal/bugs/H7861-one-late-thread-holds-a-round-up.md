# H7861: one late thread held a whole round up

This bug is fixed. We found it by reading, after a review had asked what one descheduled thread does.

**How it showed.** It has no sign of its own. It lengthens the waits on machines whose host takes
single cores away.

**The cause.** A thread that slept until the others had read counted as at work, so the links were not
written while its core was slow to wake. And the first thread to wake took the sessions of every
worker. The others then found those locked and ended their rounds, and a stall of that one thread
held all the workers.

**The fix.** A thread counts as at work only once it is awake. It runs its own workers first, hands
their output over, and then helps with the others one at a time.

**The tests** are `the_links_do_not_wait_for_a_thread_that_has_yet_to_begin_its_work` and
`a_thread_that_gets_stuck_while_it_helps_another_holds_none_of_its_own_workers`.

**The cost.** On forty machines the log got a third more batches, and the links a twentieth more
writes, for the same processor time. [The design](../starved-threads.md) says what a stall still holds.
