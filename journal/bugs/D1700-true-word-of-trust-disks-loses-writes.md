# D1700: a true word of `trust-disks` could lose writes

A review of the promises found it in a caveat of the protocol's pages.

## How it showed

Of three regions, C is fenced. It returns as A is cut off. The operator rightly says that B and C
have current disks, and they serve. Later B goes back to an old copy, C is down, and A returns. A
and B both still excuse C, so they elect a leader without the writes in between. Only one disk was
ever faulty.

## The cause

The command also took the missing voters for lost, which the operator had not promised.

## The fix

No protocol can keep the old behaviour. To A and B, the last step looks just like a restart of both
beside a dead C, after which they must serve. So B and C must not have served while A can return.

The plain command now lifts no fence. `--lost NODE` does, and only if that node held a voter that is
not barred. Every election that excuses somebody needs that voter, so none can be won again. Each
half of a joint configuration is judged by itself, since an old copy may know only one.

We considered noting the lifted fence outside the data folder. That fails for a snapshot of a whole
machine.

A replaced node that runs on a snapshot of its whole disk still counts as a faulty disk. It is an old
copy, and nothing on it can tell it so.

## The tests

The scenarios `operators_word_lifts_no_fence_for_a_silent_voter` and
`loss_of_a_fenced_voter_lifts_no_other_fence` catch the breaks `OverruleForTheSilent`, which is the
old rule, and `OverruleForTheBarred`. So does the model, where the lost voter does not even count as
a faulty disk. `trust_disks_lifts_a_fence_only_for_a_node_that_is_named_as_lost` uses real processes.

## The cost

To end that wait, the operator must give up a missing node's data, and later rebuild the node.
