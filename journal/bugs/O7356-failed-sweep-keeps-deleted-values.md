# O7356: a sweep that met a full disk left a file of values behind

**Who found it.** An outside test of storage.

**How it showed.** Another program filled the disk for half a second. A half-written blob file then kept deleted values until the next restart.

**Cause.** RocksDB never deletes a blob file that has no footer, and we looked for those only at a start.

**Fix.** The store looks every ten seconds. It spares the files of running jobs, whose numbers RocksDB tells.

**Tests.** `a_file_that_a_failed_compaction_left_goes_while_the_store_runs` and `files_that_are_being_written_do_not_pass_for_torn`.

**Cost.** A listing of the folder every ten seconds.
