# D2801: a node that is removed loses the elements that it was putting back

## How it shows

A record of pops during changes of members lacked two jobs, with no fault. An outside test of the
core then had a worker hang up on a pop every 20 ms, at a node that was being removed. Each run lost
four or five jobs. One run of release 0.4.0 lost none.

## The cause

The node takes pops until the map has it as removed. The others then close its links at once, so
that it serves no revoked password ([S1508](S1508-removed-node-serves-revoked-passwords.md)). Its
put-backs never arrive.

## The fix

Before the removal, the node is asked to end its pops and finish their put-backs, as it does when it
stops. It takes pops again after a timeout, in case the removal has failed. Keeping its links open
would have brought S1508 back.

A node that has not finished within a third of the timeout is removed as a dead one is, and loses
those elements. Until the upgrade is finalized, no other node can be asked, so the bug remains then.

## The test

`a_node_puts_its_pops_elements_back_before_it_is_removed`.

## The cost

A removal takes a few round trips longer if the node has pops under way.
