# O1753: `trust-disks` succeeds beside a rebuilt node, and ends no wait

An outside test let one region of three be fenced, built a second one's machine anew, and started
both. The command succeeded, but the shard went on waiting. `--lost` was refused, with the advice to
empty a folder that was empty already.

## The cause

Both go by whether a node is up, and not by whether it still has its voter.

## The fix

A voter counts as missing if its node runs on another disk, so the plain command fails and names it.
`--lost` takes such a node while it is up, and gives up only its earlier disks. By the same
comparison, the command fails after a majority has been emptied.

The plain command cannot end this wait by itself. With five regions, the old disk and one other old
copy could still win an election.

## The tests

`trust_disks_gives_up_the_old_data_of_a_rebuilt_node_while_that_runs` and
`trust_disks_fails_once_a_majority_has_been_emptied`.
