# O3907: a node takes more memory than `memory_mb`

This bug is open. A review of the documents listed it.

[The journal of the budget](../one-budget.md#what-was-not-done) says what lies outside it.

**Jobs are fixed.** Four at once took a node with a budget of 400 MB to 554 MB, since only their
number was bounded. They now share a room of a sixteenth of the budget, which only the oldest may
outgrow, and the same four took the node to 254 MB. The test is
`only_the_oldest_job_outgrows_the_room_and_all_of_them_end`. The cost is that large jobs on a small
node take turns, so the last may run out of time.
