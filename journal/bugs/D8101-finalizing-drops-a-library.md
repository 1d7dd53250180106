# D8101: finalizing could drop a library of release 0.4.0

**Who found it.** An outside reader of the code.

**How it showed.** Release 0.4.0 let two libraries have functions whose names differ only in case. A unit test showed
that moving them into the shards, or restoring them, kept only the first.

**Cause.** `Libraries::over` added the libraries one by one, with the check that a load gets. So they clashed with each
other.

**Fix.** It checks them only against the libraries that they go beneath.

**Test.** `libraries_whose_functions_differ_only_in_case_all_move_into_the_shards`.

**Cost.** None.
