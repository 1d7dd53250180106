# O7401: keys that expired in turn failed a whole pipeline

**Who found it.** An outside test of the gateway. One with a game's libraries showed it under contention.

**How it showed.** One client renewed 1,000 sessions on an idle cluster. Every `EXPIRE` failed after 10 s, and the sessions
were lost. Over half of the calls of a sliding-window rate limiter failed.

**Cause.** A decision gave way if any of its keys had reached its time since it was locked. The next attempt had the
same keys, and met the next key's end.

**Fix.** A chain's decision deletes such a key itself, of any type, and its release tells the key's leader the date.
A chain of reads that fails without locks takes them, and does the same.

**Test.** `sessions_are_renewed_and_read_while_others_end` and
`a_hash_that_ends_under_its_lock_leaves_no_field_to_the_next`.

**Cost.** The feed shows no `expired` for a key that the same decision then writes anew, but only its new value.
