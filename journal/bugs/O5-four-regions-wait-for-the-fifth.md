# O5: four regions that restart together without the fifth do not serve

## How it showed

PROMISES.md said that nodes restart by themselves while one region is down, "one at a time or all
together". Nodes that had been stopped one after another waited for ever instead. Those that did not
wait could lose writes ([O1](O1-two-old-disks-vouch-for-each-other.md)).

## The cause

The promise cannot be kept together with the promise that a minority of old disks loses nothing.
Take five regions A to E, and two runs.

1. Nothing is written. All five crash, and A to D start again on their own disks.
2. A, B and E acknowledge a write, of which C and D hear nothing. All five crash. A and B start on
   copies from before the write, and C and D on their own disks.

A to D hold the same bytes in both runs, and hear the same. If they serve in the first run, they
serve in the second, and lose an acknowledged write, though only two disks are old.

In general, take `2f + 1` regions, of which `s` are silent, `w` say that their disks are lost, and
`k` have restarted. No protocol may serve if `s + w + min(k, f - w) > f`, because those regions are
a majority that may have acknowledged a write by themselves.

## The fix

No fix is possible after crashes. We keep the writes, and the documents now say that such a cluster
waits for the missing region or for `onetrip trust-disks`. The log, `onetrip status` and `/readyz`
name the missing nodes.

## The test

`four_regions_that_restart_together_wait_for_the_fifth_or_the_operator` and
`witnesses_remember_across_a_restart_of_every_node` show the wait, and that nothing is lost by it.

## The cost

A power cut that one region does not come back from needs the operator.

## What is still open

The README's [known issues](../../README.md#known-issues) have what is left.
`known-issues/O5-restart-without-a-region-waits.py` shows it, and is expected to fail.
