# W3427: a pop at a node that was out of touch answered nil beside an element

## How it showed

A test of the fixes to blocking pops paused, cut off or removed a waiter's node. It pushed an element
six seconds before the pop's time was up, and the pop got nil.

## The cause

A pop that had heard of no element answered nil, with no sign that it could have heard of one.

## The fix

Silence means nil only if the pop's first try is under a second old, or if each of its places is idle
at a leader that has answered a ping of the last second. A place that was out of touch must also have
been back for a second. Any other pop tries once more, and fails if it cannot.

That try could take an element that a rollback had brought during the pause. So the pop first reads
its shard's gate, and the try's deadline counts from the end of the wait.

Trying again after every wait would make each nil a round trip late. It would gain only the last
second before a fault is noticed: with cuts, we saw nil for elements that had come up to 0.72 s before
the end.

## The test

`a_pop_whose_node_is_out_of_touch_as_its_time_ends_gets_no_nil_beside_an_element` and
`a_pop_whose_time_ends_at_a_paused_node_takes_nothing_that_a_rollback_has_brought`.

A test of this fix found that, before finalizing, the last try answered `WRONGTYPE` for a key that had
become a string. A leader of 0.4.0 cannot pass over such a key, and turning that reply into `TRYAGAIN`
failed, since the pop's token had kept it. So this fix is in force only after finalizing. The test
is `a_paused_nodes_waiter_gets_no_final_error_for_a_key_that_has_become_a_string`.

## The cost

Such a pop is answered two round trips late, and may take an element out of turn. If its node stays
out of touch, it gets `TRYAGAIN` up to `request_timeout_ms` late, even if its keys are empty. The last
try of a pop on a busy key takes one more round trip.

## What remains

A pop still answers nil beside an element that came in the second before its node noticed a fault.
`known-issues/slow/W3427-pop-times-out-beside-a-late-element.py` shows that.

## Closed in 0.6.0

Waiters are now in their keys' headers, where a replay and a new leader find them. The test is
`a_pop_whose_region_is_cut_off_in_its_last_second_gets_no_nil_beside_an_element`, which fails on the old mechanism.
