# D1408: `restore --match` undid a payment and kept what it had bought

**Who found it.** A reading of the code.

**How it showed.** A purchase that came after the keys were listed had its payment undone. The key
that it had created stayed.

**Cause.** The block deleted only the keys that KEYS had listed earlier.

**Fix.** The tool watches the tag's keys, and lists the tag again. If there is a new key, or the
watch fails, it closes the tag.

**Test.** `a_key_that_a_purchase_creates_during_a_restore_does_not_outlive_its_payment`.

**Cost.** Two more round trips for each tag.
