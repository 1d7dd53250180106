# O1437: `restore --match` failed if the matching names took over 8 MiB

**Who found it.** An outside test of the operator's tools.

**How it showed.** 200,000 wallets could not be put back.

**Cause.** It listed them in one reply of KEYS.

**Fix.** It uses SCAN.

**Test.** `more_names_may_match_than_one_reply_can_hold`.

**Cost.** Shards are listed one after another, unless the pattern names a tag.
