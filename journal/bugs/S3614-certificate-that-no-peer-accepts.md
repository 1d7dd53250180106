# S3614: a node took a certificate that no peer would accept

## How it showed

Found by an outside test of clients. Each node was given a certificate without the name
`node.onetrip.internal`. `serve --check` passed and SIGHUP loaded it. The open links went on serving,
but a node that restarted could not rejoin. 0.4.0 has the bug too.

## The cause

`NodeTls::load` verified the certificate only as a client's.

## The fix

It also verifies it as a dialing peer does. SIGHUP then keeps the certificate from before, and `serve
--check` and a start fail with the reason.

## The test

`a_node_takes_no_certificate_that_its_peers_would_refuse`.

## The cost

A lone node with such a certificate, which the documents never allowed, no longer starts.
