# O7620: the fixes of order and of repeats lost messages, and refused other writes

**Who found it.** An outside test of those fixes. [Their design](../order-of-messages.md).

| How it showed | Cause | Fix |
|---|---|---|
| A client that closed its connection between calls lost 380 of 800 counted messages. | The epoch rose with every socket, so the next node's messages had those on their way dropped. | Python, Node and Go keep the epoch if the application or its pool closes a sound connection. Java draws a new id then, as before. |
| A forked asyncio worker lost all messages once another had reconnected. | They shared an id, and the highest epoch silenced the rest. | Each process draws its own. |
| After finalizing, ioredis got `UNKNOWN` for its next `PUBLISH`, and its subscribers missed messages. | The node hung up at any command once the order that it had told was over. | It does not for `BATCH`, `PING` and pub/sub, which ioredis never sends beside another batch. |
| After a watched block had failed, the proxy answered nil to another block. | It took a shared tag for the same block. | It compares the keys, as a node does. |
| A false refusal at the proxy came again at every later call. | A reset just after a slow call recorded the refused write anew. | A refusal is recorded only if its client has left while a reply was owed. |

**Options.** A fresh id at each close would also lose nothing, but would let in what a still earlier socket's node holds. Raising the
epoch only for an unanswered message would let a paused node's answered one come late. Having ioredis repeat its messages after the
refusal of their `BATCH` would not have helped subscribers.

**Test.** The packages' cases `message_on_its_way_outlives_a_connection_that_the_application_closes`,
`forked_worker_that_reconnects_silences_no_other` and `change_of_order_ends_no_connection_that_only_has_messages`. Also
`no_client_goes_by_an_order_that_has_been_changed`, `a_watched_block_that_has_failed_aborts_no_block_on_other_keys_of_its_tag` and
`a_refusal_does_not_renew_itself_when_slow_calls_end_with_resets`.

**Cost.** Messages may pass each other across a close, as in 0.6.0. The proxy parses the commands of watched blocks. It misses a
library's third send if that gave up its second just as the last reply came.

## A lost connection

A connection that is lost, or closed with a call unanswered, must raise the epoch, since its node may be paused. If that node was
well and farther from a subscriber than the next one, its last messages were dropped although they had counted the subscriber.

**Fix.** The subscriber's node holds a new epoch's messages until each line that brings messages has answered a later ping, or has closed.
A node queues a message before it answers its `PUBLISH`, so all that were answered before the move have come by then. Other publishers
do not wait. The end of a subscription is confirmed behind what is held.

| Option | Verdict |
|---|---|
| Name the old node in `CLIENT FROM` | Only that line would be waited for. But a client behind a load balancer may have had several, and it changes every package and a message. |
| Number the messages, and wait for gaps | A node gets only those of its own channels, so gaps are usual. |
| Give up on a line after 1.5 s of silence | It would shorten the worst wait, and drop what a link that heals still brings. |
| **Wait for all lines** | It was chosen. It changes no format. |

**Test.** `a_publisher_that_moves_nearer_to_a_subscriber_loses_no_message`, `a_new_epoch_waits_for_the_messages_of_earlier_ones` and
`what_is_held_is_bounded`.

**Cost.** The first messages after a move wait for a round trip to the farthest node, and for 0.25 s more if other publishers have just moved.
If a node has just fallen silent, they wait until its line closes, which is 5 s after its last word. A node holds at most 32 MiB, and then
lets the oldest go on, so that earlier ones can still be dropped. Other publishers' later messages pass held ones, even those of the same
node. That order was never promised, but five of the packages' cases had relied on it for their last message. To keep it, all of a node's
publishers would have to wait with the one that has moved.

## A subscriber that also uses data

Under RESP3, an ioredis subscriber lost its connection at its next command on data once its order had changed. **Fix.** It sets
`CLIENT ORDER CONNECTION` as it subscribes, so no change concerns it. To have the node refuse without hanging up would leave the package
of 0.6.0 refused for ever, since that asks only as it connects. **Test.** The packages' case
`change_of_order_ends_no_subscribers_connection_that_also_uses_data`. **Cost.** That client's untagged keys keep the stricter order, even
if its user has `--order tag`.
