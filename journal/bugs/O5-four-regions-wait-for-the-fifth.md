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

## The checker's episode `kill-all`

It kills every node of five regions at once, and two times in three starts only four regions again,
which must serve within 10 s. That is the first run above, word for word: `s = 1`, `w = 0` and
`k = 4`, so the sum is 3, and `f` is 2. It differs from `stop-in-turn` only in that the nodes die
together. `stall-then-kill-all` ends in the same way. They wait for 3 to 13 s, and so are judged only
when the wait is over about 10 s, as with seeds 48229 and 73051.

Dying together does not help, because nothing shows it afterwards. We looked at three ways out.

- *Serve if the four disks agree, and show that all were up until the end.* That was the rule that
  lost writes in [O1](O1-two-old-disks-vouch-for-each-other.md). The copies of the second run can be
  taken at the moment at which C and D die, so they show just that.
- *Serve if the outage was too short for a second run.* The second run needs one round trip, since a
  fast write needs no election and no timeout. Only a write that waited for four regions could rule
  it out, and that gives up the latency for which Onetrip exists.
- *A note from the dying nodes*, as in [O4](O4-restart-beside-a-lost-minority.md). A killed process
  writes none, and no peer is left to say that the note has not been used before.

`four_regions_that_serve_without_the_fifth_can_lose_a_write` plays the second run on the real code.
While the four wait, nothing is lost. If they are made to serve, an acknowledged write is. The same
checker's episode `roll-back-two-beside-hung-disks` also kills all nodes and starts four regions, two
of them on old copies, and requires that nothing is lost. So the wait in `kill-all` is the one that
cannot be avoided, and whatever excuses `stop-in-turn` must excuse these two episodes too.

## The fix

No fix is possible if the fifth region fails together with the others. We keep the writes, and the documents now say that such a cluster
waits for the missing region or for `onetrip trust-disks`. The log, `onetrip status` and `/readyz`
name the missing nodes.

## The test

`four_regions_that_restart_together_wait_for_the_fifth_or_the_operator` and
`witnesses_remember_across_a_restart_of_every_node` show the wait, and that nothing is lost by it.

## The cost

A power cut that one region does not come back from needs the operator.

## Narrowed in 0.4.0

The proof above assumes that the silent region may have acknowledged a write. [The
fence](../fence.md) rules that out for a region that died earlier, so `stop-in-turn` now serves, and
we were wrong to class it with `kill-all`.

## What is still open

A region that fails together with the others, as in `kill-all`, is still waited for. [The known
issues](../../docs/known-issues.md) say so.
