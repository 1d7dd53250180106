# S666: a reader's decision kept its locks while it waited behind other readers

## How it showed

With the fix of [S530](S530-readers-decisions-fill-the-leader.md), read-only users queued 1,200
endless scripts on keys of their own. One more script asked the time on two wallets, and so locked
one. A trade between those wallets then got `TRYAGAIN` after 10 s. With commit 04b04c3 no trade took
over 1.5 s. None of this was released.

## The cause

The decision waited at the back of the readers' line, or was dropped while their room was full. Its
gateway starts no other attempt on a key that it has locked until the decision is answered, whatever
a lock resolver does meanwhile.

## The fix

A reader's decision that has waited 1.5 s for the rate limiter, or that finds no room in the leader
or the log, is cut short like an overdue logged read. It is logged with `TRYAGAIN` and changes
nothing, and its locks are released.

## The test

`a_readers_decision_does_not_keep_its_locks_while_it_waits_behind_other_readers` and
`a_readers_decision_does_not_keep_its_locks_while_it_finds_no_room`.

## The cost

In such an overload, a read-only user's read that takes locks fails at once or after 1.5 s, where it
waited for up to 10. The error is the one for too many long reads.

## The review

Trades ran beside a flood of readers while each of three nodes was killed in turn, and some
connections logged in as a reader and a writer by turns. No read was torn, and no write was cut
short, though 14 reads were.

A second review had many readers lock the same wallets, and found
[S792](S792-readers-that-ask-the-time-starve-trades.md).
