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
still dropped 37 for one that came a second after the removal.

## The rest, in 0.6.0

Telling the node sooner only narrows the gap, since it serves until it hears. So its peers now keep the lines
that bring its messages for two leases and a timeout, and go on telling it their interests. A first
subscription dials it at its last address, and is confirmed only once it has heard. Accepting its messages
alone would not have done, since it sends none to a subscriber that it does not know of.

The farewell is only for a node that was up, and ends when its line closes, so no subscription waits for a
dead one. It is given channel names and nothing else, which it shows nobody without its lease. The tests are
`no_message_is_lost_as_its_node_is_removed` and `a_removed_node_passes_by_no_subscriber_that_comes_afterwards`.
