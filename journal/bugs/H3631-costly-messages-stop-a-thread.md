# H3631: one script's messages stopped a network thread for most of a minute

An outside test of clients subscribed to 32 patterns of 255 bytes, and had a script publish 900
messages to a channel of 4 KiB. That took 54 s, and the 8 of 48 bystanders that shared its thread got no
reply in 15 s. Release 0.4.0 has the bug too.

## The cause

The limit on patterns assumes channels of 32 bytes, so such a message takes 64 ms to match, and not 1 ms.
All of a reply's messages were matched in one turn. So were pipelined messages behind a slow reply, and
all that came from a peer in one chunk.

## The fix

A connection or a line that has spent 5 ms on messages yields its thread. A reply whose messages are
not all out goes back to the front of its queue with the rest. So they still follow their write, keep
their order, and come before the reply and before the connection's later messages.

## The test

`a_blocks_costly_messages_keep_their_order_and_leave_the_thread_to_others`. In the original case no
bystander fails now, and the slowest waits 0.4 s.

## The cost

The clock is read twice for each message. A single message can still take its thread, and the node's
table of subscriptions, for 64 ms.
