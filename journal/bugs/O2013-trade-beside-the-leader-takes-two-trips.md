# O2013: a trade in the leaders' own region takes two round trips

This bug is open.

## How it shows

A test of the fixes for frozen clocks timed an uncontended trade there. 0.4.0 took one.

## The cause

It is a cost of [D1000](D1000-sleeping-leader-runs-an-overdue-write.md). The gateway holds the steps
until another region has shown that the machine was not frozen, and the commit then takes a second
trip.

## The test

`known-issues/slow/O2013-trade-beside-the-leader-takes-two-round-trips.py`, which is expected to fail.
