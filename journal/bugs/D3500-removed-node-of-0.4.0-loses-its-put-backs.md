# D3500: a node of 0.4.0 that is removed during a pause loses its put-backs

This bug is open. A test of the fixes to blocking pops removed a paused node that still ran 0.4.0, and
16 elements whose callers had gone were not put back. This is [D2801](D2801-removed-node-loses-its-put-backs.md)
in that release's own code. Only the removed node knows that those replies were never written, and it
asks no peer to put them back. So no change to the other nodes can fix it.

## Closed in 0.6.0

What remained needed a node of 0.4.0, or a cluster that still had its version. Neither can run beside
0.6.0, so the entry and its program are gone.
