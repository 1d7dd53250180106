# W2864: `restore --match` spares a key that is made just before its tag goes back

This is open.

**Who found it.** An outside test of the operator's tools, after a reading of the code.

**How it showed.** A player's inventory was copied to a new key while the tool's block was on its
way. The inventory went back, and the copy kept an item that the backup lacks.

**Cause.** The block watches only the keys that the tool has listed. A write that makes a key, and
changes none of those, goes unnoticed in the round trip between the listing and the block.

**Test.** `known-issues/slow/W2864-match-spares-a-key-made-from-undone-data.py`.

**What was weighed.** No fix has been built.

- Closing every tag would be right. But tags are closed one at a time, each for about six round
  trips, and no backup can be taken meanwhile. Ten thousand players would take over an hour.
- Listing the tag after the block, and putting it back again, would undo trades that were made with
  the restored data, on one side only.
- The best fix is a condition that the leader checks within the block: that the tag has just these
  keys. That needs a new step in blocks, which must take the ordered path.
