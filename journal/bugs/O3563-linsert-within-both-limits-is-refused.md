# O3563: an LINSERT within both of its limits is refused

This bug is open.

**Who found it.** An outside test of the limits.

**How it shows.** In a list of 100,000, an `LINSERT` that searches 84,100 elements and moves 15,900 gets
the error for too many steps. Nothing is changed.

**Cause.** The search and the move are paid from the same five million steps.

**Why it is not fixed.** A command must have the same result on every node that may replay it, so other
prices would have to wait for a raised version. They would also let one request hold its thread for
longer.

**Test.** `an_insertion_may_search_and_move_as_much_as_each_limit_allows`, which is expected to fail.
