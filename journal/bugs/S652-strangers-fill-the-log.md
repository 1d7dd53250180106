# S652: strangers could fill a node's log

## How it showed

Two hundred connections sent garbage to the peer port, and the log had two hundred warnings.

## The cause

Each dialer that was turned away was logged. So was each Redis connection that was closed for its
buffers.

## The fix

At most 20 warnings of either kind are logged in ten seconds. Each says how many were left out since
the one before.

## The test

`strangers_who_are_turned_away_do_not_fill_the_log` with a real node, and
`the_first_warning_of_the_next_period_counts_those_left_out`.

## The cost

During a flood, the warning about an honest dialer may be left out. The dialer is still told why.

## The review

We sent garbage on 1,500 connections to each of a node's three ports. The peer port logged 20 lines,
and the others none.
