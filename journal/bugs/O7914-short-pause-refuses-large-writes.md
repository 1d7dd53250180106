# O7914: a change of leader refuses writes beside large values

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** A shard that takes several megabytes a second through one node refuses plain writes there after half a second
without a leader.

**Cause.** Memory that stays full for 500 ms opens the door, and the session then refuses what passes.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/O7914-short-pause-refuses-large-writes.py`.
