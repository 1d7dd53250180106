# H272: a restore ended with users shut out, and did not say so

## How it showed

A review killed two regions of three just as a restore began, and started them 45 s later. In three
runs of six the tool ended with only "UNKNOWN the shard did not confirm the write in time", and the
cluster answered `TRYAGAIN` from then on.

Two more messages misled. A restore that found a key behind its gates, and then failed to open them,
said that nothing was changed. And if the tool died while a node was finishing its restore, the
repeat that the guide asks for only told the operator to restore into a new cluster.

## The cause

The tool took `UNKNOWN` for an answer that asking again would not change. The node reported the
first of two failures, where the second was the one that mattered.

## The fix

The tool repeats after `UNKNOWN` as it does after `TRYAGAIN`. A failure to open the gates is
reported first, so that it repeats then too. A refusal says when the last restore ran to its end. It
cannot say of which file, since an open gate does not keep that.

## The test

`a_restore_goes_on_when_a_node_cannot_tell_whether_it_has_shut_the_gates`,
`a_restore_that_says_that_nothing_was_changed_has_left_no_gate_shut` and
`a_repeat_of_a_restore_that_ran_to_its_end_says_so`.

## The cost

None.
