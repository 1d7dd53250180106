# H3021: with local reads, contended trades kept failing long after a fault

## How it showed

An outside test of the clients saw pops of two keys take over 90 s, with `local_reads` and a timeout of
3 s. Twelve callers of `BRPOP qa qb` and one stall of 2 s were enough: from 10 s after it, 78 of 79
sends failed. With local reads off, none of 268 did. 0.4.0 has it too.

That test missed two jobs once, after it had killed the waiting callers. A rerun that let them finish
lost none. Its trace shows pops whose reply was lost, and whose repeats then kept failing, so the two
jobs were probably kept under such tokens.

## The cause

A leader with holders runs no write in the last 1.6 s before its deadline, but coordinators began
attempts up to the deadline itself. Such an attempt was the oldest, so it got the locks. The leader
ignored its decision until the client gave it up, and by then all the others were as late.

## The fix

A coordinator begins no attempt that late, and judges its queue's length by the time that is usable.
A leader refuses a step at once if it is late only for leases.

| With | Sends that failed |
|---|---|
| No late attempts | 110 of 173 to 120 of 135 |
| And the leader's refusal | 79 of 223 |
| And the queue's rule | 52 of 260 and 52 of 284 |

The first case then had no call of over 30 s, where the slowest had taken 159 s.
What remains is H23: such a timeout leaves only 1.15 s to get the keys.

## The test

`a_job_that_is_too_late_for_leases_locks_nothing`, and the scenario
`decision_too_late_for_leases_is_refused_at_once`. The queue's rule has only the figures above.

## The cost

With `local_reads`, a trade gets `TRYAGAIN` 1.85 s before its timeout even if its shard has no holders.
