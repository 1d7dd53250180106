# H8535: FLUSHDB never ran beside workers in BLMOVE

## How it showed

An outside test had six workers move a backlog into a queue that others waited for. Every FLUSHDB
was refused after 10 s.

## The cause

A flush holds younger pushes back until no key owes an element, but every try was exempt, also where
it pushed.

## The fix

A first try obeys the holds. A waiter's later tries stay exempt, since the flush waits for them.

## The test

`a_move_that_has_not_waited_obeys_the_hold_on_its_destination`.

## The cost

None.
