# W7615: a restore changed users' settings unsaid, and a new authority locked Java out

**Who found it.** An outside test of the operator's tools.

**How it showed.** A restore gave one user `order=tag`, dropped another's `tokens=required`, and named neither. After `--rotate-ca`, a Java client
that was set up as the examples show trusted only the old authority.

**Cause.** The restore compared only passwords. `keytool` imports just the first certificate of a file.

**Fix.** The restore names each user's settings that differ or that it has taken over. The example imports each certificate.

**Test.** `a_restore_names_the_users_settings_that_it_has_taken_over_or_dropped`, and `examples/run`.

**Cost.** None.
