# H821: a stop note that was confirmed after its node had begun to run was of no use

## How it showed

In a scenario, as one of the cases of [H681](H681-restart-during-a-move-waits-for-the-operator.md).
A node stopped cleanly beside a lost minority, while the replacement was catching up. At its start,
a node that had seen the stop was slow to answer, and was itself being removed. The shard served
nothing until the operator trusted the disk, long after that node had answered.

## The cause

Replicas could begin to resume only as they opened.

## The fix

Every replica notes the term of its last entry as it opens, and asks its voters once its node says
that the note is confirmed. To hear that late is the same as if the earlier questions had been lost,
so no rule changes. The wait that [H590](H590-clean-stop-runs-before-its-note-is-confirmed.md) added
is needless now, and is gone.

## The test

The scenario `clean_stop_resumes_when_a_slow_custodian_answers`, which showed the wait before. In
`late_resumption_goes_by_the_term_of_the_stop`, the replica is caught up into a later term meanwhile,
and stays doubted. That fails if the term is taken when the note is confirmed. H590's scenario has
the same steps and the same write, and now ends with the other voter as the leader.

## The cost

None. No format changes.

## The review

A review found no fault. A replica is opened once in a run, and one that is created later is sure
from the start, so the noted term is always that of the stop. In 5,000 generated scenarios, a copy of
the stopped disk started after a run in between, mostly with slow custodians at either start. It
stayed doubted in all of them, and with the break `NoteServesTwice`, 249 of 300 failed. Of 1,500 clean
stops beside a lost minority, none that served with H590's wait failed to serve without it. H590's
scenario fails if a late confirmation is ignored, so it is as strict as before. It no longer shows a
wait, and is now named `clean_stop_resumes_after_a_slow_custodian_during_a_replacement`.
