# W8533: a younger waiter was served first just after finalizing

## How it showed

An outside test of upgrades had four waiters on each of 60 queues. In the second after finalizing,
10 to 20 elements went to the second or third.

## The cause

Waiters move into their lines one by one, and a try in the line heeded only the line.

## The fix

Such a try is deferred unless it leaves an element for each older waiter that the leader knows
outside the line.

## The test

`a_listed_waiter_leaves_an_element_for_an_older_one_that_has_yet_to_move_into_the_line`.

## The cost

None once the waiters of that time have gone.
