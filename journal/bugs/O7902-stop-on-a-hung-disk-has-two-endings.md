# O7902: a stop on a hung disk had two endings

**Who found it.** CI, in `one_signal_ends_a_node_whose_disk_hangs_in_the_end`. An outside review found the cause.

**How it showed.** The node ended as if it had stopped cleanly, and did not say that its disk hung. A script that waits half a second
before it hangs the disk saw that in about half of 16 nodes.

**Cause.** Only a flush waited for the disk without a limit. The limit of unflushed bytes is drawn at random, so the test's last value
sometimes began a flush that left nothing for the stop. The node then gave up its stop note after 3 s.

**Fix.** Every stop ends with one synced write, and only the watchdog limits any wait for the disk. The script now sees 0 of 16.

The test of a second signal had a race of its own. It waited for the shard threads to end, but one that is syncing as the disk hangs
never does. Both tests now wait for the line that the node logs as it begins to close its log and store.

The lab also gives each node the seed from which that limit is drawn, and a failed test prints it.

**Cost.** One more fsync in each stop.
