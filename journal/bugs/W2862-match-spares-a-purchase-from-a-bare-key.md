# W2862: `restore --match` undid a payment from a key with no braces, and kept what it had bought

**Who found it.** An outside test of the operator's tools, after a reading of the code.

**How it showed.** During the restore, a purchase debited `ada` and made `{ada}:sword`. The player
then had both the gold and the sword.

**Cause.** The fix of [D1408](D1408-match-spares-a-key-bought-meanwhile.md) left out a tag whose only
known key has the tag as its whole name.

**Fix.** Every tag is watched, and listed again.

**Test.** `a_purchase_from_a_wallet_that_is_named_as_its_tag_is_undone_whole`.

**Cost.** Such a key takes two more round trips, and is closed for a moment if it changes just then.
Putting back 2,500 of them in three regions took 11 s, where it took 4 s.
