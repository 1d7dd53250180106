# D1401: a rollback made a loaded script expire

**Who found it.** An outside test of backups.

**How it showed.** A script that SCRIPT LOAD had stored got NOSCRIPT after a rollback to a backup
that knew it from an EVAL.

**Cause.** The two expiries were compared as options, where "never" is less than any time.

**Fix.** The later expiry stays, and "never" is the latest.

**Test.** `a_script_that_either_side_of_a_rollback_has_loaded_stays_for_good`.

**Cost.** None.
