# H1421: a backup took its own upload for another run's

**Who found it.** An outside test of backups.

**How it showed.** One 500 for an upload that was stored ended the command with "already exists".

**Cause.** The repeat of a conditional upload met its first try.

**Fix.** A name that is taken is read back, and our own bytes count as success.

**Test.** `following_and_restoring_ride_out_errors_and_lost_replies`, against SeaweedFS behind a
failing proxy.

**Cost.** None.
