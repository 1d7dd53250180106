# W2864: `restore --match` spares a key that is made just before its tag goes back

**Who found it.** An outside test of the operator's tools, after a reading of the code.

**How it showed.** A player's inventory was copied to a new key while the tool's block was on its
way. The inventory went back, and the copy kept an item that the backup lacks.

**Cause.** The block watches only the keys that the tool has listed. A write that makes a key, and
changes none of those, goes unnoticed in the round trip between the listing and the block.

**Fix.** The block's token carries a digest of the names that were listed. The leader walks the tag
within the block, which takes the ordered path, and answers nil if the names differ. The tool then
closes the tag. This replaces the tool's `WATCH`, so a write to a listed key no longer closes its tag.

**Test.** `a_copy_that_is_made_while_the_block_is_on_its_way_does_not_outlive_its_source`.

**Cost.** The walk is bounded. So a tag with over 256 keys, or a megabyte of strings, is closed even if
few of its keys match.

**What else was weighed.** Closing every tag would take over an hour for ten thousand players. Listing
the tag after the block, and putting it back again, would undo one side of the trades in between.
