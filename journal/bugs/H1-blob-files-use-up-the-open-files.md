# H1: blob files piled up until a node had no descriptors

**How it showed.** With a limit of 1,024 open files, a node stopped, and then died at every start. A
quiet cluster makes a file a minute, so all its replicas would have got there within weeks.

**Cause.** Each flush makes a blob file, each file is kept open, and files were merged only to
collect garbage.

**Fix.** Values are also copied out of the oldest files while there are too many
(`storage/src/store/garbage.rs`). A store may have a sixteenth of the limit on open files, or 1,024
if that is less, and besides one for every 64 MB of values and eight for each table. The reproducer
ended with 65 files. RocksDB's open files were [bounded later](../surroundings.md#open-files).

**Test.** `small_blob_files_are_merged_though_they_hold_no_garbage`.

**Cost.** A store whose flushes are small rewrites its oldest values, and the tables that name them,
each time that it passes the bound.
