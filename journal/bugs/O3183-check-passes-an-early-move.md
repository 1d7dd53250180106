# O3183: `serve --check` passes a move that a start refuses

## How it shows

An outside test of the operator's tools changed a node's `peer` before `bootstrap_before`. The check
passed, and the node exited at its restart.

## The cause

Only a running node called `Config::check_unmoved`.

## The fix

The check calls it too.

## The test

`a_check_refuses_a_move_that_comes_too_early`.
