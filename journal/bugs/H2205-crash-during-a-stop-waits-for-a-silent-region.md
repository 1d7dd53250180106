# H2205: a crash during a stop waits for a region that has just fallen silent

This is open, and a second reader of the promises found it. Of three regions, C falls silent and B is
stopped. A or B then crashes before B has resumed. They wait for C, where 0.4.0 served.

## The cause

B's stop does not fence C, so that C can return and serve with A
([H1704](H1704-clean-stops-leave-a-majority-waiting.md)).

## The fix

None keeps both. Let C return and complete a write with A. Then cut C off again, put A's disk back
to where it was at B's exit, and start both. A and B cannot tell that from a plain crash of A, so to
serve would lose the write with one faulty disk. Release 0.4.0 waited in the other case instead.

The case is now as narrow as we could make it. A stop that leaves a majority running fences at once
again, and clean stops may overlap. A crash of B itself might still be served, by fencing C during
B's drain and lifting that at its exit, and by resuming and fencing in one step.

## The test

`a_crash_while_a_node_is_stopped_does_not_wait_for_a_silent_region` is expected to fail.
