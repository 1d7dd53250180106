# O2013: a trade through its leader's own node takes two round trips

## How it showed

A test of the fixes for frozen clocks timed an uncontended trade there. 0.4.0 took one, and two pages
still said so.

## The cause

It is a cost of [D1000](D1000-sleeping-leader-runs-an-overdue-write.md). The gateway holds the decision
until other regions have shown that the machine was not frozen, and the commit then takes a second trip.

## Why the trip stays

To commit in one trip, the leader must log the decision before it has heard anybody. A woken leader
would then log an overdue one, or judge expiry by its old date. The first answer tells it so, but by then
followers have the entry. They could refuse it, yet the leader could be elected again with it. And a
later entry cannot take it back, since a successor may have the first without the second, and could not
tell it from a trade that was acknowledged. Making the decision count only with a second entry takes
the second trip again.

So the two pages now say what it takes.
