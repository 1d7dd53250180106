# W8546: after a RENAME, an element goes back into a new list of the old name

## How it showed

It is what [W8530](W8530-put-back-enters-a-replacement.md) has left of a limit that a review of the
known bugs listed. Had the pop not run, the element would have moved with its queue.

## The cause

A loan stays with the name, and does not say where the queue has gone.

## The fix

It is open, and none was tried. Ending the loan would lose the element.

## The test

`known-issues/slow/W8546-*`.

## The cost

None yet.
