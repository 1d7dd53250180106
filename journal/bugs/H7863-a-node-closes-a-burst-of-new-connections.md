# H7863: A node closes a burst of new connections

**Found by** our own runs on [forty machines](../forty-machines-at-0.7.0.md). It is open.

**How it shows.** In every run of the new code on starved machines, 164 to 323,886 of 48 million requests lost their connection. The old code lost none in five
runs of six. No answer was wrong, and writes under tokens were repeated.

**Cause.** It is not traced. In the one run that recorded the errors, two generators had turned to a neighbour of their own nodes, and that neighbour closed about 270
connections of each. They use TLS, and send their requests right behind `AUTH`. The nodes logged nothing. We suspect the bound on the buffers of connections that have not logged in.
The old code never moved clients off a slow node, so it may have the same fault.

**Test.** There is none, since we have seen it only on many machines.
