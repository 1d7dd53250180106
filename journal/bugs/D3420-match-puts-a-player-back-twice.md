# D3420: `restore --match` put a player back twice after a lost reply

**How it showed.** An outside test of the operator's tools lost the reply to a tag's block. The
player then gave a sword away, and the tool's repeat brought it back.

**Cause.** Each try listed the tag first. A new key made the tool close the tag and write it again,
without asking the block's token.

**Fix.** The tag is listed once, and every try sends the same block under the same token. That came
with the fix of [W2864](W2864-match-spares-a-copy-of-undone-data.md).

**Test.** `a_block_whose_reply_was_lost_does_not_put_its_player_back_again`.
