# H7617: a long pipeline on a very slow link never begins

**Who found it.** An outside test of the packages.

**How it shows.** 1,200 writes of 1 kB at 50 kB/s end in `UNKNOWN` through the Python, Go and Java packages. A plain pipeline takes 25 s.

**Cause.** A node gathers up to 1 MiB of a batch before it answers any of it, and a package takes 15 s of silence for a dead node.

**What was tried.** ioredis now [begins with 256 KiB](H7614-imports-and-pools-starve.md). The others would need the same, since a batch
that is in doubt cannot be divided, and Java cannot see its kernel's queue. That has not been built.

**Test.** `known-issues/slow/H7617-long-pipeline-on-a-slow-link-never-begins.py` shows the node's silence.
