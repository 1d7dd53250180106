# D2500: a frozen leader took a frozen peer's answer as proof of the time

## How it showed

A reading of the fix for [D1000](D1000-sleeping-leader-runs-an-overdue-write.md) suspected it. In the
simulator, the leader and its nearest peer, of five regions, were frozen together. The leader acknowledged
a save, and then ran an overdue one.

## The cause

The first answer to a probe released the held requests. That of a peer which was frozen too, or has
restarted, shows no freeze.

## The fix

The answers must make a majority with the gateway's own region. A majority that hears no clock which has
run [cannot be helped](../frozen-machines.md#what-cannot-be-closed).

## The test

The scenario `frozen_leader_does_not_trust_a_frozen_peer`, with the break `FirstAnswerReleases`.

## The cost

The ordered path from the leader's own node waits for the second-nearest region, and not the nearest.
That is 20 ms more on the reference network. Three regions are not affected.
