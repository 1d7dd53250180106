# H3341: a region's local reads stayed off long after its node had been slow

## How it showed

In the experiment `recovery` with `local_reads`, under half of the home reads were local from 10 to
20 s after a spell of slow leaders. We then delayed one node's links by 200 ms for 6 s, twice. Its
reads were local again 11.7 s after the first spell, and 21.9 s after the second.

## The cause

Leaders gave no lease to a node that counted as slow. A node counts as slow for 10 s after it last
was, and twice as long after each relapse, up to 320 s. That keeps leaders from moving to and fro. But
it also sent all of the region's reads to the leaders, just while they were working off a backlog.

## The fix

A slow node may hold leases once the lag that it reports is under 30 ms. Reads were then local again
after 4.7 s both times. No rule of safety depends on which nodes are fit to hold a lease.

## The test

`a_node_that_was_slow_may_hold_a_lease_as_soon_as_it_keeps_up`.

## The cost

Writes that wait for the log may wait up to 30 ms longer for a node that is a little slow. A node that
relapses holds them up again until its leases have ended.
