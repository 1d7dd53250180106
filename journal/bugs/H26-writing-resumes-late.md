# H26: writing resumed later than promised (open)

## How it showed

In two runs writes resumed after 6.4 and 9 s, where 5 s are promised. [The fault
check](../fault-check.md) and [failures at peak](../failures-at-peak.md) have them.

## The cause

It is not known.

## The fix

None has been tried yet.

## The test

None, since we cannot yet bring it about at will.
