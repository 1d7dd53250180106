# H7864: Leaders move in a surge, and in a calm but busy cluster

**Found by** [our own benchmarks](../results-of-0.7.0.md), after the last change. It is open, and [the new rules for overflowing](../slow-machines.md) probably caused it.

**How it shows.** A threefold surge on five nodes of one core completes 66 to 70% of the best rate, where it completed 74 to 92%. Five to ten shards move in it, where none did.
On fifteen nodes at 45,000 writes a second with no fault, about twenty shards move for `overflow`, and p99 is 87 to 131 ms over the floor where it was 54 to 61.

**Cause.** A leader now gives shards to far regions when it lacks credit for 2 s, or is over 87% busy for 16 s. We have not shown which rule acts, or that the moves and not
the new door cost the surge its rate. We kept the rules, since without them forty machines had a p99 of over 20 s in three runs.

**Test.** There is none, but `onetrip-lab experiment overload slow-machines` measures it.
