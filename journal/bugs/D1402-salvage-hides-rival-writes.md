# D1402: a salvage ran a rival ahead of an acknowledged write, and did not say so

**Who found it.** An outside test of backups.

**How it showed.** Twenty acknowledged `SET NX` lost to claims that only a cut-off node had seen.
The report named no key.

**Cause.** All witnesses' records ran in the order of their ids.

**Fix.** The write that more survivors hold runs first. The report names every key of two writes
that share a key and that no one witness holds together, and of a write that follows an uncommitted
entry of an earlier term on its key. It no longer stops at 1,000 names.

**Test.** `keys_on_which_two_witnesses_hold_rival_writes_are_named` and
`writes_are_contested_unless_one_session_or_one_leader_has_ordered_them`.

**Cost.** None.

**What cannot be done.** With one survivor for each rival, the folders are the same whichever was
acknowledged. So the key can only be named.
