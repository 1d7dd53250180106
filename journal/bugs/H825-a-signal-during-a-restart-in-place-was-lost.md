# H825: a signal that came as a node replaced its process was lost

## How it showed

A review of [H820](H820-a-node-that-set-its-data-aside-forgot-its-signal.md) aimed SIGTERM at the
moment when a node finds its disk old. In one of 35 tries the node still ran on. No data was at risk.

## The cause

The node looked for a signal, and then replaced its process, which takes a moment. A signal in
between was noted by the old process alone.

## The fix

The node gives the signals their default action before it looks, so a later one ends the process.
By then the disk says that the data is to be set aside.

## The test

`a_signal_at_the_last_moment_of_a_restart_ends_the_process`.

## The cost

None. A node that gets the signal in that moment ends by the signal, and not with status 0.

## The review

It was reviewed by reading only, and nothing was found.
