# O1433: an empty folder from S3's console was refused

**Who found it.** An outside test of backups.

**How it showed.** The backup said that it is not empty.

**Cause.** The empty object that stands for the folder counted as a file.

**Fix.** It is passed over.

**Test.** None in the repository, since SeaweedFS keeps no such object. It was checked against a
mock of S3.

**Cost.** None.
