# H2201: an election during a joint stop kept the first node from resuming

An outside test stopped two regions of three together under load, and started the one that had
exited first. Nothing was served.

## The cause

A leader with no majority to hand off to exits at once. The node that was still draining then helped
to elect another, and a replica does not resume after an election.

## The fix

Pre-votes of stopping nodes make no majority, unless no voter is missing or one has crashed. The
cost is that such a shard has no leader for the rest of the drain, after which it would have had
none anyway.

## The test

`a_majority_that_stops_together_needs_only_one_of_it_back`.
