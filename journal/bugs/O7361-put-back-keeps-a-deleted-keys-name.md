# O7361: a put-back keeps its key's name for 30 days

**Who found it.** An outside test of features that cross each other.

**How it shows.** A caller gives up a pop that has taken an element, and the key is deleted. Its tag, or its whole name if it has none, stays in every store.

**Cause.** The put-back's token lasts for 30 days, so that a node that was out of reach cannot put the element back twice. So long a life is not
packed, and a loose token's cells are named by its tag.

**Fix.** The token is under a tag of two bytes that has the key's slot, so it stays in the key's shard through any restore. Every send of one
put-back must choose the same token, also across an upgrade, so the pop's stored reply says which. The note of when a batch's second pop began
had the same fault, since it lasts as long as that pop may wait, and has the same tag now.

**Test.** `a_put_backs_token_does_not_keep_its_keys_name`. The script that showed it takes three minutes, and passed on real processes.

**Cost.** One more byte in a pop's stored reply, and a search of 8,000 tags on average for each put-back. Pops from before the upgrade is
finalized keep the old token.
