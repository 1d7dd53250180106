# O2007: `serve --check` passed a port that another program held

## How it showed

An outside test of operations changed a running node's address to one in use. The check passed, and
the restart failed.

## The cause

The check excused every address in use while any process held the data folder.

## The fix

A node notes its addresses in the file `listening`, and only those are excused. A running node of
0.4.0 has no such file, so beside it every address still is.

## The test

`a_check_refuses_what_a_start_would_and_changes_nothing` now gives a running node a taken address.

## The cost

None.
