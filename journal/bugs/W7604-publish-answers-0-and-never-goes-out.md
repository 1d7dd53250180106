# W7604: a PUBLISH answered 0 and never went out, or went out late

**Who found it.** An outside test of the packages.

**How it showed.** A node died under `RPUSH; PUBLISH`. The repeat answered 0, which says that an earlier send has published it, and
nobody heard it. With the node paused instead, `online` arrived behind the client's later `offline`.

**Cause.** The first send had won the message's turn, and nothing recorded whether it had used it. The packages' messages had no
epochs. A repeat also answered 0 for the rest of a row whose first message alone had arrived, and for a block's messages.

**Fix.** The winner checks its deadline, and reports the last place that it has published. A repeat waits up to 2 s for that report,
and answers 0 only by it. Otherwise its error is final, and clients give it as `UNKNOWN`. Each socket of a package says
`CLIENT FROM id epoch`. [The options](../order-of-messages.md).

**Test.** `a_repeat_answers_0_only_for_the_messages_that_have_gone_out`, `a_block_of_a_batch_counts_the_receivers_of_its_messages`, and the
packages' cases `message_that_never_went_out_does_not_answer_0` and `message_that_an_earlier_connection_still_holds_never_follows_a_later_one`.

**Cost.** One more write, which nobody waits for, for each row of messages behind another command. After a node's death such a
pipeline takes 2 s longer. A block that is repeated after it has run has an error in its message's place.
