# H301: a read was answered after 16 s, where 10 are promised (open)

## How it showed

It happened once, in the outside checker's run of a8cc957 with seed 91204, on five regions of two
nodes. A `STRLEN` was sent to eu-2 with nothing ahead of it on its connection. The right answer came
16.0 s later, where `TRYAGAIN` was due after 10. That breaks P18.

The read came 2 s after two killed nodes had been started again, while reads across shards were
timing out on the same key ([H300](H300-reads-across-shards-time-out-with-no-fault.md)). From 8 to
13 s after it was sent, eu-2 could reach no majority.

The checker excused the wait, since the nodes were short of cores. That does not explain it. Between
the tenth second and the answer, eu-2 gave 242 other replies, of which 173 were `TRYAGAIN` or
`UNKNOWN`.

## The cause

We do not know it. The client, the forwarder and the coordinator each count 10 s from when they take
a request. A read that passes from one to another may get a second 10 s, but a short reading of the
code found no such path. We cannot rule out a delay in the checker, which was short of cores too.

## What was tried

Nothing. It has not been reproduced, and there is no test.
