# W2982: an element was put back after its time to live was over

## How it showed

An outside test of the fix of [D2405](D2405-put-back-goes-by-an-old-deadline.md) found it. After the
deadline, the key was filled, given a new deadline and emptied. The old element then came back.

## The cause

The loan kept one lost deadline, and the later one replaced it.

## The fix

When a key gets a new deadline, its loan keeps a lost one that has passed in a field of its own.
Ending the loan then would have lost the elements that were taken while the key had no deadline.

## The test

`a_later_deadline_does_not_revive_an_element`.

## The cost

A loan has up to 6 more bytes.
