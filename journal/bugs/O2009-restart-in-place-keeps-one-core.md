# O2009: a node that restarted in place could keep only one core

## How it showed

An outside test of operations damaged a busy node's file.

## The cause

The new program inherited the cores of the thread that met the failure. It also inherited that
thread's priority, which is the lowest if a compaction finds the damage.

## The fix

A thread that does nothing else starts the program.

## The test

`a_restart_keeps_the_cores_and_the_priority_of_the_process`.

## The cost

One idle thread.
