# H430: a restarted node waited for ever for a node that had been replaced

## How it showed

Schedule 9270630 with `--forgetful`, at de59a19, left a shard of seven regions without a leader for
good. Two regions had lost their disks and one had an old copy, so an election needed everybody. The
node with the old copy never left its check of the disk.

## The cause

It waited for a destroyed node, whose place a new node had taken. A region counts as having answered
once its voter has. The new replica was the voter, but its own log ended before that change, so it
called itself a learner. Only a leader could have told it otherwise.

## The fix

A region has also answered once the node to which the map gives the shard has. The election knows
exactly who the voters are, and does the waiting if the old node is needed after all.

## The test

The scenario `voter_that_does_not_know_it_answers_for_its_region`.

## The cost

During a move, an old copy that only the silent node could recognise now runs, and is doubted like
any restarted disk. No format changes.

## The review

It ran 5,700 generated scenarios of replacements with clean stops, crashes and old copies, and no
write was lost. It found [H590](H590-clean-stop-runs-before-its-note-is-confirmed.md).
