# H1455: `feed --part` could not go on while any shard refused `FEED NOW`

**Who found it.** A test of the fixes to backups.

**How it showed.** Beside a closed tag, consumers that were started again printed nothing. Release
0.4.0 did not have this.

**Cause.** The fix of W1413 sent `FEED NOW`, only to learn the number of shards.

**Fix.** It asks the node for its status.

**Test.** `a_share_of_the_feed_goes_on_from_its_cursor_beside_a_closed_tag`.

**Cost.** None.
