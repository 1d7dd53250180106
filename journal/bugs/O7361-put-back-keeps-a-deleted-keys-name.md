# O7361: a put-back keeps its key's name for 30 days (open)

**Who found it.** An outside test of features that cross each other.

**How it shows.** A caller gives up a pop that has taken an element, and the key is deleted. Its tag, or its whole name if it has none, stays in every store.

**Cause.** The put-back's token lasts for 30 days, so that a node that was out of reach cannot put the element back twice. So long a life is not
packed, and a loose token's cells are named by its tag.

**Why it is open.** Packing it would keep all later tokens for as long, and a shorter life could double an element. The token could have another tag
of the same slot. But every send of one put-back must then choose the same token, also across an upgrade, so the pop's stored reply would have to
say which. It has not been tried.

**Test.** `known-issues/slow/O7361-put-back-keeps-a-deleted-keys-name.py`.
