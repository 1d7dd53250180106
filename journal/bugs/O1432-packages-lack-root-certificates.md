# O1432: the image and the Debian package could not reach S3

**Who found it.** An outside test of backups.

**How it showed.** "No CA certificates were loaded from the system".

**Cause.** Neither brought `ca-certificates`.

**Fix.** Both do.

**Test.** `the_image_and_the_debian_package_bring_the_root_certificates`. It reads their recipes, since
the tests build neither.

**Cost.** None.
