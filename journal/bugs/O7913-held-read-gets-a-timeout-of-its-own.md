# O7913: a pipeline's reads are answered after several timeouts

**Who found it.** An outside test at the limits of 0.6.0.

**How it shows.** In an outage, each run of reads that waits for an earlier one takes `request_timeout_ms` more.

**Cause.** A read's time begins only when the planner lets it go.

**Status.** It is open, and was not attempted. It belongs to the redesign of the door, which is to be built against a seeded model.

**Test.** `known-issues/slow/O7913-held-read-gets-a-timeout-of-its-own.py`.
