# D7900: after a restore or a salvage, a repeat paid again

**Who found it.** An outside test of features that cross each other.

**How it showed.** Forty calls under `ONCE` got `NOSCRIPT`, and ran once after the script was loaded. After a backup and a restore,
their repeats paid 22 to 26 of the players again. After a salvage it was 10 of 10. Release 0.5.0 was right.

**Cause.** Since 0.6.0 a token first keeps its refusals and later its reply, and both records stay in their packs. A leader takes the
newer. A restore writes parts side by side, and loose tokens before packs, so the refusal often became the newer.

**Fix.** `Plan::copy` leaves out every packed record that holds refusals. A token then has one value in a restore, whatever the order
of the parts. That is done as a backup is read, so it mends those that 0.6.0 has made.

Writing each shard's parts in order would not have mended the salvage. Having the shard compare a restored record with what it has
would need the token's key, which a pack does not keep. A loose refusal is copied as before, since packing a reply deletes it.

**Test.** `a_restore_copies_a_tokens_reply_and_none_of_its_refusals`, which fails without the filter. Both reproducers now pay nobody twice.

**Cost.** A restore decodes each token's header once more.
