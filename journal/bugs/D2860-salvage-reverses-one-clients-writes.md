# D2860: a salvage ran one client's acknowledged writes in reverse

**Who found it.** An outside test of the operator's tools, after a reading of the code.

**How it showed.** A connection wrote twenty wallets twice while the log was stalled. A salvage of
two regions gave all of them their older value, and named none.

**Cause.** The fix of [D1402](D1402-salvage-hides-rival-writes.md) ran the records with the most
holders first. A write goes to three witnesses or to five, and does not say that it follows one that
was already complete. Release 0.4.0 did not have this.

**Fix.** No record passes an earlier one of its session on its tag.

**Test.** `a_write_that_more_witnesses_hold_stays_behind_an_earlier_one_of_its_client`.

**Cost.** None.
