# H1752: overlapping clean restarts wait for a silent region

An outside test cut one region of three off, stopped the other two in turn, and started
them again. They served nothing, where 0.4.0 had served and had promised to.

## The cause

A stop [no longer fences](H1704-clean-stops-leave-a-majority-waiting.md#the-cost) a silent region.
The second stop voids the first one's note, and has no custodian for a note of its own.

## The fix

A custodian passes its counts on in its own note, and a node that has stopped can be a custodian.
[The design](../clean-stops.md) has the argument and the options.

## The tests

`overlapping_clean_restarts_do_not_wait_for_a_silent_region` was expected to fail, and now passes.
`clean_restarts_in_any_order_need_no_silent_region` draws such orders at random.

## The cost

A start after a clean stop takes one more write of the note. `trust-disks` needs enough custodians
for a majority, where one did, or else `--lost`.
