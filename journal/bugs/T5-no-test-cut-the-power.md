# T5: no test cut the power under the real storage code

**How it showed.** D1 to D7 were all found by a review.

**Cause.** Killing a process keeps the page cache, and the simulator has no files.

**Fix.** `crates/storage/tests/faults` runs the real log and store through appends, replaced
entries, purges, reused files, snapshots, and shards that leave and return. It takes the C library's
place for their calls, and so knows what was synced. A process dies at a chosen call, or at an fsync
that fails. A power cut then keeps or loses each unsynced sector and each change of a name, in any
order. Starts meet calls that fail, and copies of the folder are damaged. A sound disk must open
with all that it confirmed. A damaged one must do so too, or say that it is damaged.

**Test.** `a_sound_disk_is_never_condemned_and_a_damaged_one_is_noticed_or_harmless` runs about 750
cases, and `FAULT_SEEDS=200` about 12,000. It found D30 and D31. With those fixed, seeds 0 to 379
gave 24,564 cases and no failure. A seed fixes the work and the faults, but not how threads
interleave. After a power cut it only flips bits, and allows a damaged last batch to be lost, since
the disk alone cannot notice more. It does not make threads or memory run out.

**Cost.** About half a minute of `./test`.

**The review.** Each fix was undone in turn. The default seeds caught D2, D3, D6 and D7. They missed
D1, D4, D5, D30 and D31, whose own tests catch them. A variant in which calls fail in the middle of
the work found nothing in 360 lives. The workload sets no holds for the change feed, and a write
never fails halfway.

**A second review.** 12,947 cases with fresh seeds passed, once
[H452](H452-a-failed-fsync-of-the-logs-folder-aborts-the-node.md) was fixed. So did 4,380 lives that
were mostly cut short during recovery, again and again. A real node on a small file system that ran
out of blocks or inodes 122 times lost nothing. Of 80 running leaders whose files were damaged, none
gave a wrong answer or a wrong copy, but five aborted: see
[H451](H451-a-log-file-cut-while-open-aborts-the-node.md).
