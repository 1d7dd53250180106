# D2801: a node that was removed lost the elements that it was putting back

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

That left a node which is paused, cut off or slow just then, and any node before the upgrade is
finalized. So a removed node may still dial a line. Its peer tells it of the removal, and heeds nothing
on that line but the writes by which a pop ends and puts its elements back. The node gets no lease that
way, so it hands no element to a caller.

A node that stays out of reach after its removal, for ten minutes or for `once_ttl_s`, counts as dead.
Its shards keep no token or loan for it beyond their usual lives.

## The test

`a_node_puts_its_pops_elements_back_before_it_is_removed` and
`a_node_that_was_removed_during_a_pause_still_puts_its_element_back`.

## The cost

A removal takes a few round trips longer if the node has pops under way. Lines have two new messages.
