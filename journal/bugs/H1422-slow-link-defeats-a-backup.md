# H1422: a slow link to S3 defeated a backup

**Who found it.** An outside test of backups.

**How it showed.** 64 MB over 1.25 MB/s never got anywhere.

**Cause.** Uploads that shared the link all ran into a limit of 30 s together.

**Fix.** A download is given up only after 15 s of silence. An upload shows no progress, so it gets
the time that it needs at 64 kB/s. Each repeat waits twice as long.

**Test.** `a_slow_upload_is_not_given_up`.

**Cost.** An upload of 8 MB whose connection goes silent is repeated after 143 s.
