# H2202: a readmission that was never committed kept a node from resuming

An outside test stopped two regions of three together, and started the first just before the second
exited. Nothing was served.

## The cause

The leader logged a readmission that needed the stopping node, and then refused to confirm the
resumption because of that entry.

## The fix

If the entry would need a voter that is stopping or out of reach, the leader first gives the caller
two election timeouts to resume. Never to log it would have stranded a caller that had crashed.

## The test

`a_majority_that_stops_together_needs_only_one_of_it_back`.
