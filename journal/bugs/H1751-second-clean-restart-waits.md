# H1751: two quick clean restarts of one node stopped the cluster

An outside test cut a region off, restarted another's node cleanly, and stopped it again within half
a second. After its next start, the two regions served nothing. Release 0.4.0 served.

## The cause

The start in between used the note up. It was still asking its peers about its disk, and so stopped
at once, with no note of its own.

## The fix

A node that started with a note waits to be let in before it stops. A crash in those first seconds
still leaves the shards waiting.

## The test

The scenario `node_resumes_before_it_stops_again`.

## The cost

Such a stop takes up to 2.5 s.
