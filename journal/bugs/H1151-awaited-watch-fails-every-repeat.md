# H1151: a block ahead of a WATCH failed in every repeat of its batch

## How it showed

An outside test of the fixes to repeats paused a node under MULTI, INCR, EXEC, WATCH and GET. Each
repeat on that connection got TRYAGAIN. No release had this.

## The cause

The WATCH that was left to the repeat counted as broken for the repeat's earlier EXEC. That failure
left the WATCH to the next repeat.

## The fix

A repeat forgets that WATCH as it begins. A later WATCH of the same send no longer makes the
connection forget it.

## The test

`a_watch_that_is_left_to_the_repeat_fails_only_the_blocks_behind_it`.

## The cost

None.
