# S651: one record that stayed kept all later ones on the disk

## How it showed

A read-only user gave the witnesses 300 reads a second, each behind a write that never came. While
others wrote 676 MB, the followers' logs grew to 1,297 MB and went on growing. The leader's stayed
at 281 MB.

## The cause

Batches of records are deleted in order, and only the records' memory had a bound. A witness offers
the 256 orphans with the lowest ids, and the leader waits five seconds before it closes their
session, so the others stayed ever longer.

## The fix

A witness refuses records while its saved batches take over twice the bound on its memory, whatever
keeps them. The same attack then took the logs to 433 MB at most.

## The test

`a_record_that_stays_keeps_only_so_many_later_ones_on_the_disk`.

## The cost

Writes that need that witness take the ordered path until the old record has gone. So they do behind
an honest orphan, if that many bytes are written in the seconds that it stays. A read-only
user can still keep writes off the fast path that way, as it could by filling the memory.

## The review

The simulator's witnesses are too small to reach the bound's floor of 1 MiB. Without that floor,
4,500 schedules broke no promise, and ended with empty witnesses.

On real nodes, 1 GB of honest writes ran through stalls of the log and crashes of one node or all.
The last acknowledged write of each key stayed, and the witness that we watched took records again
afterwards.
