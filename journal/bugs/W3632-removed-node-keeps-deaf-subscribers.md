# W3632: a removed node's subscribers stayed connected and heard nothing

An outside test of clients suspected this from the code. We subscribed at a node and removed it. PUBLISH
at another node then counted nobody, and 25 s later the subscriber had neither a message nor an error.

## The cause

Peers give a removed node no more data, but it runs until the operator stops it. It kept its
subscribers' connections, and libraries subscribe elsewhere only when theirs ends.

## The fix

Once a peer has told the node that it is removed, the node closes every connection that has a
subscription. Peers of 0.4.0 do not tell it, so at least one peer must have been upgraded.

## The test

`a_node_that_is_removed_hangs_up_on_its_subscribers`. The fix costs nothing.

## Its publishers

A test of this fix found that the node also accepted `PUBLISH` for the 5 s of its lease, and sent those
messages to nobody. It now refuses them once it knows that it is removed, so that the packages turn to
another node. The test is `a_node_that_is_removed_refuses_messages_while_its_lease_lasts`. A node
without subscribers of its own never learnt of its removal, so it now dials a peer whose subscribers'
line has closed. Only the finder's program checks that part. Messages can still be lost in the moment
before it is told, and so can those of scripts and blocks.

A later test lost 2 messages where 47 had been lost. But a node that knew of no subscriber dials nobody, and
still dropped 37 for one that came a second after the removal. These cases are open.
