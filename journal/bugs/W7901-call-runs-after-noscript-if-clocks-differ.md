# W7901: a call ran after its repeat had got NOSCRIPT, if two clocks differed

**Who found it.** Its author suspected it, and an outside test showed it.

**How it showed.** With two clocks 0.45 s out in opposite directions, a send that lay in a paused node paid its gold after its repeat
had been told `NOSCRIPT`, in 5 calls of 5.

**Cause.** The token kept the date of the refusal plus 0.5 s, and a send ran if it had arrived later by its own node's date.

**Options.**

| Option | Why not, or why |
|---|---|
| A margin of 4 s, which is the most that two dates differ | `NOSCRIPT` would take 8 s, and a step of all clocks still breaks it. |
| The shard's stamps | They move only when the leader logs its age, and reach a node every 2 s. The next send would often be refused. |
| Send again with a short deadline, after meeting a refusal | The second send could be overtaken by the rest of its pipeline. |
| **A random mark for each refusal** | It was chosen. Each node compares only two readings of its own monotonic clock. |

**Fix.** A refusal leaves a mark in the token, and its node tells the others. A send carries the last mark that its node had heard
of before the send arrived, and runs only if that is the token's. A node that missed the mark answers `TRYAGAIN` once, and learns it
from that answer. Sends that 0.6.0 has recorded are still replayed by their dates.

**Tests.** `a_refusal_holds_for_the_sends_that_were_under_way_and_spends_no_token`, in which no date lets an earlier send pass,
`a_mark_counts_only_for_sends_that_arrive_after_it_was_first_heard`, and
`a_send_that_lay_in_a_paused_node_does_not_run_after_its_repeat_has_found_no_script`. The last has no wrong clock, so it guards only
the wiring. The reproducer now runs 0 calls of 5.

**Cost.** One small message to each node for each such refusal, and at most 65,536 marks in a node's memory.
