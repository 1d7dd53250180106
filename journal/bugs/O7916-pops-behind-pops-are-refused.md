# O7916: a blocking pop waits behind others of its connection

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** It gets `TRYAGAIN` if those have waited for `request_timeout_ms` in all. Give each worker its own connection.

**Cause.** Its first try goes by the time at which it arrived.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/O7916-pops-behind-pops-are-refused.py`.
