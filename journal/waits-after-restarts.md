# The waits after a restart that remain

None of these loses data, and the operator can end each. The designs here have not been built.

## A hung disk gives no vote

Let the voter answer from memory. It enters the candidate's term, compares the logs with its unsynced
entries included, and lists its records as untrusted. That counts towards everybody but as no vote,
as "lost" does, and so must not combine with an excused voter. If its log is the longest, it must
also catch the candidate up without waiting for its disk. The model needs a step in which such a
voter forgets the term without counting as a faulty disk.

## The longest log is at one end of a link that is down

A voter catches a candidate up only if the whole gap fits one message. The smaller change is to send
the gap in parts, of which only the last counts as a pre-vote. That still fails across terms and
changes of members. Passing ballots and lists on through a node that reaches both ends covers those
too, and changes no rule of safety.

## A machine that was built anew cannot say that its voter is lost

Its note of members proves that the voter was not replaced. Without the note, the others cannot tell
this from a run in which it was replaced, its successor is silent, and one of them is an old copy
from before that. The successor's node may have been added since, so no map shows it. We see no safe
answer but the operator's word.

## A reset link fences a voter for 5 s

The others' reports of whom they reach are over a second late, and regions that die in turn cannot
wait for them. A node could report a hang-up at once, and the leader could then wait for one round of
those reports before it bars a voter.

## Regions that die faster than a shard recovers

In one run of `stop-in-turn`, two leaders in a row died during their replay, so the first dead voter
was never excused. Until a barrier is committed, that voter may be the only sound witness of a write,
which is what the break `ExcuseBeforeBarrier` shows. The replays were waiting for locks, and
[the log now takes them as they are](bugs/H3260-fence-waits-for-a-stalled-replay.md).

## The simulator's operator

It still ends waits beside a lost voter, and judges a note of members by that note. It names as lost
only nodes that really are, so no schedule passes by lifting a fence for a silent node. To catch a
node that notes too much, it would need its own record of the changes that each node acknowledged.
