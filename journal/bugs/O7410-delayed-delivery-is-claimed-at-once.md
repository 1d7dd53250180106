# O7410: an entry that had just been delivered was claimed as idle

**Who found it.** An outside test of streams under faults.

**How it showed.** `XAUTOCLAIM` with a least idle time of 1.8 s took an entry that had been added 0.3 s before, so two workers had one job.

**Cause.** A delivery was stored with the time in its request, which a short cut had delayed. It is the mistake of
[O7400](O7400-keys-are-born-expired.md), for idle times.

**Fix.** The time of a delivery or a claim goes by [the rule for times to live](../one-date.md). It is at most 250 ms early.

**Test.** `an_entry_is_idle_only_from_when_it_is_delivered`.

**Cost.** Such a command takes the ordered path if it is over 250 ms old when its leader runs it.
