# D8549: Two queues of one name share a loan

**Found by** an outside test of [the fix for D8540](D8540-late-giveup-meets-another-type.md). One half is fixed, and one is open.

## An old deadline dropped a new queue's element

**How it showed.** A list with a time to live was drained by `BLPOP`. After that time, the name became a sorted set with an hour to live. `GIVEUP` of
a `BZPOPMIN` then answered `OK`, and the member was gone. That fix had caused it.

**Cause.** A displaced loan does not hear of the deadlines of the value beside it. The next pop took the loan over, with the old list's deadline.

**Fix.** A pop of a queue that has a deadline notes that deadline, as the command that gave it would have.

**Test.** `the_deadline_of_a_queue_that_another_type_has_followed_drops_nothing_of_the_next`.

## The other queue's end drops a deposit

**How it shows.** A list's element is deposited, since its name has become a sorted set. After a `BZPOPMIN`, a `DEL` of the set loses the element. So does
the set's expiry, if that pop took its last member.

**Cause.** A header has one loan. The pop makes it the set's, so it ends with the set.

**What would fix it.** A header needs a loan for each kind, which is a change of its form. That has not been tried.

**Test.** `known-issues/slow/D8549-two-queues-share-one-loan.py`, which is expected to fail.
