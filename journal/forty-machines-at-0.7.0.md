# 0.7.0 on forty machines

## The questions

One machine has no node with 39 peers, no host that takes cores away, and generators that share the nodes' processor. So only
forty can say:

1. At 600,000 writes a second with TLS, what are the slowest 1% waiting for: leaders that move, slow machines, rounds or the network?
2. How far do this release's changes bring p99 towards the limit, beside the code before them on the same machines?
3. Are 1,200,000 writes a second carried with none refused?
