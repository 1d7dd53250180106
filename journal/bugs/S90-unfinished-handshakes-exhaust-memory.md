# S90: unfinished TLS handshakes took a node far past its memory

## How it showed

In the review of S6, 9,000 strangers each sent 60 kB of a TLS hello. A node with `memory_mb = 256`
grew to 655 MB.

## The cause

TLS gathers up to 64 KiB of a message, and holds as much of unread replies. No budget sees that, and
only the open-file limit bounded the number of strangers.

## The fix

With TLS, a node has no more strangers than fit into half of `memory_mb` at 160 KiB each. It accepts
eight connections in a pass, so that a crowd waits in the kernel. The same attack now takes the node
to 99 MB.

## The test

`strangers_unfinished_handshakes_stay_within_the_memory`.

## The cost

On a small node, honest clients that connect all at once can be closed before they have logged in,
and must connect again. With `memory_mb = 256` the bound is 819, and of 1,400 that connected before
any finished its handshake, 819 got in. With 2 GB it is 6,553.
