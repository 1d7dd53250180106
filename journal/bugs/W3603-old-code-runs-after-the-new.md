# W3603: before a change of functions is answered, old code runs after the new

It is what [W1114](W1114-call-runs-replaced-code.md) left.

## How it showed

An outside test sent `FUNCTION LOAD REPLACE`. Before its answer, `FUNCTION LIST` showed the new code and
a call ran it. A later call at another node ran the old code on the same key.

## The cause

A node that fetches the libraries sees a change at once, while others start calls by their copies for
2 s more. Only the change's own answer waits for those.

## What was weighed

- A node could hold its calls whenever it fetches libraries that differ from its last copy. But it
  cannot tell when they changed, and has no last copy after a start. So its first call would wait for
  2 to 9 s after every start and every change, however long ago, and could time out.
- A change could be stored as pending until earlier copies are out of use. That is a new stored form,
  which backups must carry, and somebody must finish it if the changer dies. All calls would wait
  meanwhile.
- Leaders could hold each call against a version of the libraries, as W1114 describes. That is the
  right fix, and a new stored form too.

None of these was built.

## The fix

The libraries [live in every shard](../functions-in-shards.md), and a change locks them all.

## The test

`no_node_runs_the_old_code_once_any_has_shown_the_new`, and the simulator with `--functions`.
