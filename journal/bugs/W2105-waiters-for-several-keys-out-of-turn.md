# W2105: waiters for several keys are served out of turn

This bug is open. Release 0.4.0 has both cases too.

## How it shows

Tests of the fix of [W2100](W2100-waiter-passes-over-an-earlier-key.md) found two cases. In each, a
pipeline pushes to `a` and to `b`.

- A near waiter for both keys took the job of `a`, and an older, far waiter for `a` got nil. That
  happened in six turns of six, and in one of six on 0.4.0.
- Two workers waited for both keys. A `DEL b` behind the pushes, sent through the leader's node,
  waited for 3 s and then deleted the second worker's job. In 0.4.0 it did so at once.

## The cause

Offers are accepted in any order, and each try pops from the first key that has an element. A write
that is held back has only the tries of its own key run, and the others are stuck behind it.

By reading, a trickle on one key can also still starve the last jobs of another that a different
node leads, since leaders do not know of each other's offers.

## What might fix it

Run the tries of overlapping keys in the order of their offers. Limiting a try to its offered key
was W2100, and that file says why deferring it failed.

## The test

The two programs `known-issues/slow/W2105-*`, which are expected to fail.
