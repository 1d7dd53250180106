# O1433: an empty folder from S3's console was refused

**Who found it.** An outside test of backups.

**How it showed.** The backup said that it is not empty.

**Cause.** The empty object that stands for the folder counted as a file.

**Fix.** It is passed over.

**Test.** `a_folder_that_the_console_made_counts_as_empty`.

**Cost.** None.
