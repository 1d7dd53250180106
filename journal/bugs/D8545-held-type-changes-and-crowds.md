# D8545: four faults in held changes of type and in folded waiters

An outside test of the fixes in [folded waiters](../folded-waiters.md) found them.

## How it showed

1. A `GIVEUP` answered `OK` and lost its job, if a held `SET` with `NX` had come through the same node.
2. While a borrower was down, such a `SET` held up its node's other commands on the key for 10 s.
3. A worker that had waited since before finalizing got each change of its key's type refused.
4. With 750 waiters on a key, some were served 55 places out of turn.

## The cause

1. A node has one session, so the `GIVEUP` was parked behind the write. No inquiry knew of it.
2. The leader never learned that an inquiry had failed.
3. The first try of an unlisted pop never cleared its debt.
4. An overflow counts younger waiters too, so the try of a folded one may miss. The usher then rested
   it, and ran younger ones meanwhile. This was found by reading, and not traced.

## The fix

1. While a `GIVEUP` runs, its node tells the shard's nodes, and the leader holds such writes. After
   1.5 s it refuses them, which frees the session.
2. The leader refuses the write once an inquiry has gone unanswered for 3 s. It goes on asking for 9 s,
   and refuses at once meanwhile.
3. That try clears it.
4. A waiter whose try ran behind an overflow holds up younger ones until it is served or tries again.

A debt for the `GIVEUP` would not have done. The inquiry may have been answered before it comes, and
its node need not be a borrower. Nor can the leader run the put-back by itself, as it does a try, since
that is made from the token's reply, which is stuck too.

## The test

1. `a_giveup_saves_its_element_from_a_write_that_is_held_at_the_same_node`.
2. `a_write_that_waits_for_a_dead_borrower_does_not_shut_its_key_until_its_deadline`.
3. `a_pop_from_before_the_finalizing_lets_its_key_get_another_type`.
4. `a_folded_waiter_whose_try_may_miss_is_not_overtaken`. The judge of random schedules checks only how
   many elements are left, but a scenario's `crowd` checks who gets which.

| Rule | Scenario | Deliberate break |
|---|---|---|
| A change of type waits for the borrowers | `type_change_waits_for_its_borrowers` | `TypeChangeIgnoresBorrowers` |
| 1 | `type_change_waits_for_a_giveup` | `TypeChangeIgnoresGiveUp` |
| 1 and 2: it is refused once an answer is late | `stuck_giveup_has_a_type_change_refused`, `late_borrower_has_a_type_change_refused` | `LateBorrowerIsIgnored` |
| 4 | `folded_waiters_are_served_in_turn` | `FoldedMissIsOvertaken` |

With the last break, 40 of 40 crowds were served out of turn, and without it none. That confirms the
fourth cause. The third rule is in the services, which the simulator does not run, so it has only its test.

## The cost

There is one new message, `Returning`. A change of type waits for up to 1 s after a `GIVEUP`, and gets
`TRYAGAIN` beside one that is stuck or slow. Tries behind an overflow run in rounds, each of which
waits for the last one's replies.
