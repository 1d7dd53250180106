# W8547: an expiry or a flush did not start the timer of what its key left behind

**Who found it.** A unit test of the fix of [D8540](D8540-late-giveup-meets-another-type.md), and then a reading of the leader.

**How it showed.** A loan that outlasted the expiry of another value was removed by the next sweep. A key's line of waiters has
the same timer. So in a shard older than eleven minutes, a line could be removed within a minute of its key's expiry or of a
flush, with its waiters' places. That was not reproduced on real processes.

**Cause.** A command files a timer as if the shard's age were zero, and the leader adds the age. It did so for requests, but not for
the effects of its own removals.

**Fix.** Every removal and every step of a flush or a job starts its timers. Only the sweep of timers, whose times are absolute, does not.

**Test.** `a_loan_outlasts_the_expiry_of_another_value_in_an_old_shard`.

**Cost.** One more pass over the effects of a removal.
