# D1102: a FUNCTION LOAD that lay in a paused node destroyed a newer library

## How it showed

An outside test of the server paused a node with the command in its socket, and loaded a newer
library elsewhere after the timeout. CLIENT KILL ran late too.

## The cause

The change was stored with a deadline that counted from its submission.

## The fix

The store carries the command's time of arrival, and `take_role` refuses every overdue effect.

## The test

`no_verb_runs_after_its_deadline`.

## The cost

None.
