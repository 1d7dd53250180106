# H7617: a long pipeline on a very slow link never begins

**Who found it.** An outside test of the packages.

**How it shows.** 1,200 writes of 1 kB at 50 kB/s end in `UNKNOWN` through the Python, Go and Java packages. A plain pipeline takes 25 s.

**Cause.** A node gathers up to 1 MiB of a batch before it answers any of it, and a package takes 15 s of silence for a dead node.

**Fix.** As in [ioredis](H7614-imports-and-pools-starve.md), a connection's first batch has 256 KiB, and later ones hold what gets through in two
seconds. A batch that is in doubt cannot be divided, so it must be short from the start. To watch the kernel's queue instead would fail
in Java, which cannot see it, and behind a load balancer.

**Test.** The packages' cases `import_begins_slowly_on_a_link_of_unknown_speed` and `block_that_is_longer_than_a_first_batch_stays_whole`.

**Cost.** A connection's first pipeline of over 256 KiB takes one more round trip. A link must carry 18 kB/s, and one batch
can still end in `UNKNOWN` if its link has just become seven times slower.
