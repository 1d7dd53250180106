# D745: a machine that was frozen ends times to live early (open)

## How it shows

By reading. A machine is paused for a minute with both of its clocks stopped. For about a second
after it wakes, its gateway dates commands a minute too early, so `EXPIRE pass 30` answers 1 and the
key goes at once. [D710](D710-suspended-machine-goes-by-its-old-date.md) has two narrower
cases in which only the monotonic clock stops.

## The cause

A time to live counts from the gateway's date, and the machine cannot notice that time has passed
until it hears another. The leader takes the command for one that was a minute on its way.

## What is left to try

The leader could refuse, through the log, a request that gives a time to live and is older by its
date than any caller waits. That would bound the error by the request timeout. It has not been tried.

## The test

`a_machine_that_was_frozen_ends_no_time_to_live_early` is expected to fail. It gives the leader such
a command, and does not freeze a node.
