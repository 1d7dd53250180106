# H2104: of two nodes that stopped together, the first was fenced

## How it showed

Repeating the test of [H2101](H2101-late-write-voids-the-stop-note.md) after its fix found it, in one
run of 700. The node that was started again had been barred, and so made no majority with the one
that had kept running.

## The cause

The leader bars a voter whose process has ended, if a majority remains without it. It counted the
other stopping voter towards that majority, whose links closed 24 ms later.

## The fix

A voter whose node is stopping does not count as remaining. It still does while the active version
is 0.4, since there are no notes then, and it needs the fence to get back in.

## The test

In the scenario `stopped_voter_is_not_fenced_by_one_that_is_stopping`, the write got no answer
without the fix. We tried a deliberate break too, and did not keep it. It causes only this wait, and
every listed break must give a wrong answer.

## The cost

A crashed voter is not fenced while a stopping node is needed for the majority. If another node
restarts before the stopped one is back, the shard then waits for the crashed one.
