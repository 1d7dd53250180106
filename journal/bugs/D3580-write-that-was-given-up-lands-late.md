# D3580: A write that a package had given up landed later, over an acknowledged one

**How it showed.** An outside test of the clients dropped the packets to a node for 29 s. `SET k old`
failed with `UNKNOWN` at 15 s. At 32 s a read showed that it had not been applied, and `SET k new` was
acknowledged. At 60 s the key held `old`, with all five clients.

**Cause.** The packages ended a silent connection with a plain close, so the kernel went on sending. A
node counts a first send's deadline from its arrival. Jedis resets by default, but since 0.4.0 our
package had turned that off for every batch that it gave up, to get a pop's `QUIT` through.

**Fix.** Every socket of Python, Go and Java closes with a reset, also if the program dies. Node has no
`SO_LINGER`, so that package resets the TCP handle if it closes with a batch under way. Only a pop that
is given up is followed by `QUIT` and a plain close, since a load balancer may drop the `QUIT` at a
reset. If that pop arrives late, `GIVEUP` stops it or puts its element back.

**Test.** `write_to_a_silent_node_is_not_delivered_late` and `write_that_is_cancelled_is_not_delivered_late`
in `clients/tests/cases.py`. TLS was tried by hand, with each client.

**Cost.** Load balancers see resets from Python and Go, as they did from Jedis. A reset cannot call back
what a proxy has taken already. It is not sent by a Node program that ends with a write under way, nor
on a connection from a Go `Dialer` that has neither `SetLinger` nor `NetConn`.

A test of this fix found that a cancelled `BLMOVE` can still arrive 25 s late under packet loss, if its
program ends, since no `GIVEUP` follows then. That is a case of
[D8](D8-late-first-send-outlives-its-token.md). The element moves once, and is not lost.
