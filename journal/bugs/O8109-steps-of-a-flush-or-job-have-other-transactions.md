# O8109: the feed gave one FLUSHDB hundreds of transactions

**Who found it.** An outside test of the operator's tools.

**How it showed.** The deletions of one `FLUSHDB` of 149,100 keys had 588 different `transaction`s. The staged changes
of a large `COPY` had others than its `switch`.

**Cause.** Both are logged in many steps, and each step was a cause of its own.

**Fix.** A job's steps and its write share a name that comes from the write's id. A flush has to keep its name through a
change of leader, and in every shard. So the number that it stores anyway, to tell its marks from an earlier flush's, is
now a hash of its attempt. A second cell for the name would have needed rules in backups, restores and salvage. A job
that a new leader begins again in another session has a new name, and begins with `unstage`.

**Test.** `the_steps_of_a_job_or_of_a_flush_share_its_transaction`.

**Cost.** 20 bytes of log for each step. No stored form changes.
