# H3: a date that was a year ahead, and was put right, stopped a shard's writes

**How it showed.** Hours after a leader's clock had been put right, its shard refused every
gateway's writes, and no restart helped.

**Cause.** The leader forgot a session that was born under the wrong date, so the horizon moved a
year ahead. All later sessions had to be born beyond it. By the right date those were unborn, so
they were never forgotten, and the shard refused new ones once it had 8,192.

**Fix.** One wrong clock no longer reaches the protocol (D9). For a whole cluster that was wrong, the
log keeps the furthest that a leader's date has been beyond the shard's age. Sessions are judged by
the age plus that lead, which runs on and is never put back, so they grow old and are forgotten.

**Test.** `sessions_do_not_pile_up_after_the_whole_clusters_date_was_a_year_ahead` in
`crates/sim/tests/expiry/sessions.rs`.

**Cost.** One comparison for each write. If the horizon did move ahead, each new client's first
write to the shard is answered `UNKNOWN` once, and tells it how to date its sessions.
