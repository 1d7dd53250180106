# O7358: one sparse bitmap had a restart copy all large values

**Who found it.** An outside test of the changelog's promises.

**How it showed.** After one `SETBIT` far into a key, the next start of an idle node rewrote its 200 MB of large values.

**Cause.** A start took a blob file for one of 0.5.0 if its values were small on average. But they are compressed, and the bitmap took a few bytes.

**Fix.** It now also reads the true lengths of the file's first 16 values, and needs one that this release would not have put there.

**Test.** `a_large_value_that_compresses_well_is_not_taken_for_an_old_releases`.

**Cost.** A few small reads at a start, for each such file.
