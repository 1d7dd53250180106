# H8534: `restore --match` never ended beside a live queue

## How it showed

An outside test of the operator's tools restored a large tag whose queue had idle workers. The tag
stayed closed through further runs and restarts.

## The cause

The restore's DEL waited for a waiter, whose tries the closed tag refused.

## The fix

A block that has the gate's pass heeds no line, and leaves it in place.

## The test

`a_block_for_a_closed_tag_heeds_no_waiter`.

## The cost

None.
