# W1516: `user remove` and `region rename` failed after making their change

## How it showed

A test of the operator's tools closed the tool's connection in place of the reply. The repeat was
told that there is no such user or region.

## The cause

The tool repeats a request at the next node, and these two were not safe to repeat.

## The fix

The tool marks a repeat of a removal, for which a missing user is a success. The node then waits for
the revocation to hold, as usual. A repeat of a renaming succeeds if the node's map has the new
name and lacks the old one.

## The test

`a_change_whose_reply_was_lost_succeeds_when_it_is_repeated`.

## The cost

A repeat that names no user by mistake succeeds too.
