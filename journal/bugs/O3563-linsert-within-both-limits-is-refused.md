# O3563: an LINSERT within both of its limits is refused

**Who found it.** An outside test of the limits.

**How it shows.** In a list of 100,000, an `LINSERT` that searches 84,100 elements and moves 15,900 gets
the error for too many steps. Nothing is changed.

**Cause.** The search and the move are paid from the same five million steps.

**Fix.** An `LINSERT` or `LREM` that is sent by itself gets the steps of its search back, up to a third of the limit.
Requests of release 0.5.0 keep their result. In a block or a script, all commands still share one limit.

**Test.** `an_insertion_may_search_and_move_as_much_as_each_limit_allows`, with both limits at once and elements of 30 bytes.

**Cost.** Such a command may hold its thread for a third longer, which is about 33 ms at 5 ns a step.
