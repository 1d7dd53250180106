# H725: a node that was told to stop dropped its slow commands

## How it showed

The outside checker saw at least 24 commands lose their connections in a rolling restart on a
crowded machine, which breaks P17. With one client, a write that waited 5 s for two hung disks was
applied, but its connection closed after 3.2 s with no reply. b542b10 does the same.

## The cause

After its handoff a node waited only 2 s for the commands under way.

## The fix

It now waits until 8 s after the signal, as long as a majority of the regions is up. Waiting for the
whole of `request_timeout_ms` would break the other half of P17, which is an exit within a few
seconds. A command that takes longer lost its connection until
[H795](H795-commands-that-outlast-a-stop-get-no-answer.md), and now gets an error.

## The test

`a_node_that_is_told_to_stop_answers_its_slow_commands`.

## The cost

A node with a slow command takes up to 6 s longer to stop. Under contended trades the outside
checker saw 16 of 24 stops take the whole 8 s.

## The review

All nodes of three regions, and of five, were stopped under load and with feed followers, at once
and 0.7 s apart, with stalled logs and without. The last had always ended within 11 s of the first
signal, and they served again within 5 s of their start, with every acknowledged write.

A second review stopped six nodes one at a time under mixed load. Each ended within 4 s, and no
command that had waited lost its connection. It also found
[H790](H790-a-stopping-node-drops-a-flush-and-long-replies.md).
