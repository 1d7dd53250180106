# H1701: a node that hung and was then killed was not fenced

An outside test of the server paused a node for 4 s and killed it. Another node's crash 8 s later
stopped the cluster.

## The cause

A link that closes after a silence may only have timed out, so it did not count as the end of a
process. A leader that had itself started after that end knew nothing of it either.

## The fix

A dial that is refused, or closed before any answer, counts as the end of a silent node's process.
We did not count a late reset of the old link, since that also comes when a partition heals, and
would fence a voter just as it returns. The hint decides only when to fence, so no safety rests on
it.

## The test

The scenario `voter_that_hangs_and_is_killed_is_fenced`.

## The cost

A region behind a firewall that refuses connections, and that no voter reaches, is fenced as soon as
it is missed.
