# O1432: the image and the Debian package could not reach S3

**Who found it.** An outside test of backups.

**How it showed.** "No CA certificates were loaded from the system".

**Cause.** Neither brought `ca-certificates`.

**Fix.** Both do.

**Test.** None, since the image is not built by the tests.

**Cost.** None.
