# H7911: a burst during a job shuts other keys out

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** After a burst of writes, a job on a busy key can hold up the other keys of its shard at that node until it ends.

**Cause.** Writes that are parked for the job count as the shard's backlog, which keeps its room scarce.

**Fix.** While the leader says that requests wait for their keys, and none of its answers come late, only the requests that wait
for credit count as the backlog.

**Test.** `requests_that_wait_for_their_keys_keep_no_room_scarce`.

**Cost.** The leader does not say which requests those are. So costly requests beside a job count only once one is answered late.
