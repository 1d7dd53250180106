# H1420: a few seconds of S3's errors ended `backup --follow`

**Who found it.** An outside test of backups.

**How it showed.** After 15 s of 503, the folder got no more points.

**Cause.** Only the S3 library's ten quick tries were made.

**Fix.** All requests go through `Objects`, which repeats them for a minute once S3 has served any.
`--follow` repeats those for as long as it runs.

Before that, each gets four tries. At first it got one, and a soak then met a server that left the
very first listing unanswered for 15 s.

**Test.** `following_and_restoring_ride_out_errors_and_lost_replies`, against SeaweedFS behind a
failing proxy.

**Cost.** A lasting error after the first success is reported a minute later.
