# H2303: Compactions starve, and the store grows

## How it showed

Our runs for [garbage.md](../garbage.md) had folders of 2.4 times their data, on a machine with no
idle core.

## The cause

Compactions ran in the idle class, which gets a three-hundredth of a busy core. RocksDB deletes no
file that is newer than a running compaction.

## The fix

They run ten steps nicer than requests, as flushes do. On a nearly full disk, a sweep also begins at
a fiftieth of garbage, where it needed a fifth.

## The test

`a_compaction_does_not_wait_for_an_idle_core`. The long runs were not repeated.

## The cost

On a full core, each compaction takes about a tenth of the time. We have not measured what that does
to latency.
