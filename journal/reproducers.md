# The reproducers, run again

The review of b542b10 left 78 programs in Python and ten in Rust, each of which showed a bug.
Somebody who wrote none of the fixes ran them all, with their variants, on b551501 and again on
ac465e2. The machine was crowded. Both runs gave the same verdicts, and neither was repeated.

| Bugs | Verdict |
|---|---|
| D1 to D6, D8 to D23 | Gone. Those of D18 and D19 do not try what the README lists as open. |
| O1 to O4 | Gone |
| O5 | **Still there,** as the README says |
| S1 to S17 | Gone |
| W1 to W11 | Gone |
| W12 | **Five of its sixteen differences remain.** They are now [listed](../docs/redis-differences.md). |
| H1 to H20 | Gone |
| D7, D24, O6, H21 to H26, T1 to T6 | These had no program. H21 and a part of H26 were tried as below. |

A third run, on b82b88c, differed in one verdict. **That of H7 failed:** one client at the loaded
gateway waited 4.0 s, where 2.4 were allowed. The other five waited under a second, and no node
stalled, so no thread was held as in H7. To study it we made eight more runs each on b82b88c and
b551501, at load averages over 100. Waits of 1.3 to 2.2 s came twice on each, once in the control.
Where we measured it, the mixed `DEL` took as much processor time as the control, and at b542b10
five times as much or more. We did not find the cause of the long wait.

## Those that had to be ported

- **The twelve that speak to the peer port** now speak wire version 13, and print why a node hung
  up. For ten, the door named what was wrong with the command, so it had decoded it. Those of S13
  and S15 were at first refused for their keys, which proves little. They now send what the door
  lets in, and the node took 129 MB of its 512 and grew by 8 MB.
- **D4's** waited for two copies that share a sync, which no longer happens. It now cuts the power
  at any sync of a copy of a copy. That condemns the disk at b542b10, and now did no harm in 11 cuts.
- **D6's** on real processes now tries until it has met its moment three times. The damage was
  noticed each time.
- **D12's** restarts four regions of five, and so waits for ever ([O5](bugs/O5-four-regions-wait-for-the-fifth.md)).
  It now trusts their disks.

## Other cases, on b551501

- A first send that was held beyond the default life of a token, for 698 s, did not run (D8).
- Three thousand connections that sent `COMMAND`, as strangers and as a read-only user, caused no
  election and failed no other client's write (S5). Nor did 20 s of the messages of S13 or of S15,
  under which no node took more than 107 MB of its 512.
- `status`, `backup` and `feed` got past a paused first address in 9 s, with and without a password
  (H21).
- A `preload` finished on disks that took 100 ms for each fsync, though the leader was killed and
  then all five nodes twice. The slowest answer to another client took 11.4 s. So the one that
  [gave up](fault-check.md) is still not explained (H26).
- The storage's fault test passed 12,930 cases, with `FAULT_SEEDS=77500..77700` (T5).
- With the disks of a majority set aside, in three regions and in five, the lost shards gave no
  answer but `TRYAGAIN`, also after `trust-disks` and `node replace`. That command failed, as did
  `backup` and the removal of a node. With two nodes in each region, the other shards answered rightly.
- A backup of b542b10 with 192 keys and over a hundred tokens was restored, backed up and restored
  again. Only the three kinds of token that the changelog names were then called different.

We also checked the files in [bugs/](bugs) by script. Each id of that review has one, and each test
that they name is run by `./test`, unless the file says that it was replaced.

## The reproducers of 0.4.0's bugs, on 0.6.0

All 164 ran once on ee1266c0, at load averages of 100 to 1,300, and 150 passed. These are the others.

| How many | What happened |
|---|---|
| 7 | They passed when run again on a calmer machine, three of them once Redis was installed. The Go package's full-duplex pipeline had hung once, for a reason that we did not find, and then passed 16 runs. |
| 3 | They also fail with 0.5.0, and are among the known issues or the assumptions: a frozen node's local reads, a bare majority's clocks, and a power cut that costs a machine. The fourth such, on cut links, now passes. |
| 1 | **A regression, now fixed.** Each change of functions held its connection for a second, so the writes behind six loads were refused. Our own test of that had no distances, and passed. Changes in a row now wait together again, and the test has twelve. |
| 1 | **Worse than 0.5.0.** With fifty clients on eight keys, 18 of 54 reads across shards timed out, and 54 of 269 trades. Beside it 0.5.0 had 3 of 61, and 12 of 338. That is [a known issue](bugs/H300-reads-across-shards-time-out-with-no-fault.md). |
| 2 | They could not fill their disks in 100 s, since they write pipelines of 1 MB to untagged keys, [which are slow](order-without-tags.md#what-remains). So they proved nothing. |
