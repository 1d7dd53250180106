# O7354: the name of a deleted key outlasted erasure if its life had been extended

**Who found it.** An outside test of storage.

**How it showed.** A key was set twice with a life of 30 days, and then deleted. Its name stayed in every node's store until the first deadline.

**Cause.** Extending a life leaves the key's cell in the expiry index at the old time, which the header no longer has. A deletion cannot find it.

**Fix.** In each round of erasure, a leader walks the index and drops the cells of keys that have no time to live. It takes 64 cells every
quarter of a second, and hurries if the next round finds it unfinished. Keeping the indexed time in the header would cost bytes in every
session's write, and miss the cells that are already there. Hashed names would keep the sweep from finding keys.

**Tests.** `a_round_of_erasure_rids_the_expiry_index_of_deleted_keys_whose_lives_were_extended`, and a seventh secret in
`deleted_and_overwritten_values_leave_every_file_and_the_others_stay`.

**Cost.** One read of each key with a time to live in each round, which is 21 hours by default. A new leader begins the walk anew.
