# O3623: a key with a very short life was swept up to a minute late

**Who found it.** An outside test of the feed.

**How it showed.** Of keys that were set with `PX 10` from another region, a sixth showed as `expired` only
55 s later. Reads were right.

**Cause.** A deadline that had passed when the leader ran the write was filed behind the sweep's cursor,
where only the restart of every minute found it.

**Fix.** The leader notes the earliest deadline that it has filed, and a sweep that has caught up goes back
to it. A restart could do the same at any time, so no rule of safety changes.

**Test.** The scenario `key_that_is_overdue_on_arrival_is_swept`.

**Cost.** Such a step passes the entries that were deleted since that deadline once more.
