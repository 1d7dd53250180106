# O7360: popped elements outlast erasure (open)

**Who found it.** An outside test of features that cross each other.

**How it shows.** A node with waiting pops is paused for 3 s. The elements that they took meanwhile stay in every store, and in new backups, for 30 days.

**Cause.** A leader's node keeps a pop's reply as a *receipt* if the waiter's node is silent for 1.5 s. Nothing deletes it before its 30 days end.

**Why it is open.** A shorter life that is renewed while the waiter's node is out of reach would lose the elements of a node that was removed, or that
is in reach and stuck. A sound fix deletes the receipt once that node says that it has no pop in doubt, or has started again. That needs a new
command and a new question between nodes, and must outlast the leader's own restart. It has not been tried.

**Test.** `known-issues/slow/O7360-popped-elements-outlast-erasure.py`.
