# O3423: the end of a job panicked if its key's header had left the cache

**How it showed.** The simulator's seed 324 with `--assorted --lists --jobs` failed the assertion "the
key is as its job left it", in a `COPY`.

**Cause.** A request first runs on what is in memory, and runs again if a cell was missing. In that
first run the target's header seemed absent. The run was thrown away, so the answer was right, but a
panic was reported.

**Fix.** A job's last run waits for the disk, as its steps do.

**Test.** `a_job_ends_without_a_panic_though_its_header_has_left_the_cache`, which replays that seed.
A change of the protocol may take the seed off that path.

**Cost.** The shard's thread may wait for a few reads at the end of each job.
