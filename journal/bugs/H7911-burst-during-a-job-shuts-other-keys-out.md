# H7911: a burst during a job shuts other keys out

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** After a burst of writes, a job on a busy key can hold up the other keys of its shard at that node until it ends.

**Cause.** Writes that are parked for the job count as the shard's backlog, which keeps its room scarce.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/H7911-burst-during-a-job-shuts-other-keys-out.py`.
