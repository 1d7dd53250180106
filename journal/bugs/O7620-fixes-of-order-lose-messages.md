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

## What remains

A connection that is lost, or closed with a call unanswered, still raises the epoch, since its node may be paused. If that node is
well and farther from a subscriber than the next one, its last messages are dropped. The subscriber's node would have to hold a new
epoch's messages until the old node's have come. The test is `known-issues/slow/O7620-lost-connection-drops-counted-messages.py`.

An ioredis subscriber that also sends commands on data, as RESP3 allows, still reconnects once when its order changes.
