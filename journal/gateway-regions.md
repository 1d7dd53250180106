# Regions with only gateways

## The problem

A player in Sydney or Mumbai went through the nearest of the five regions, which took 240 and 252 ms by
the distances that we assume. The floor from there is 200 and 190 ms. A sixth full region would need a
change of the voters, and would slow three of the five down.

## How a shard learns of a new home

| Option | What became of it |
|---|---|
| A log entry opens a region in each shard, and another closes it | A write that arrives before the first has no home to go to, and closing must first move every tag away. Not built. |
| The region borrows the nearest voter's witnesses | Mumbai would get eu's, which are eu, us-east and us-west, and take 220 ms. Not built. |
| **All seven possible homes always have witnesses** | Chosen. They are the first majority until a leader names others, as for voting regions. No form changes, and opening and closing touch only the map. |

So the one new rule is in recovery. It discards the records that can meet no home's quorum before it
fetches their bodies, and it used to try only the voters' homes. The break `OnlyVotersAreHomes` puts
that back. The model then loses an acknowledged write within 17,031 states, and so does the scenario
`write_from_a_region_with_only_gateways_survives`. Both need a set of witnesses that no voter has:
Sydney's is asia's, and would pass by luck.

## How the map tells them apart

A shard's owners were already one for each voting region, so their count says how many vote, and the
rest of the names have only gateways. A closed region keeps its position with an empty name, since removed
nodes and tags' cells still hold its number. The next region takes that position. For up to 40 s it may
inherit distances that are too short, which costs time alone.

A config lists only the voting regions, as before. So `region` may now name what the file does not list,
and a mistyped one shows in the node's log, where it used to fail the start. We thought of a key that says
"gateways only", but the cluster knows that already, and two sources could disagree.

## What does not count

- **Clocks.** Two wrong voters and two wrong gateways would be four of seven nodes. A gateway does not
  count its own clock either.
- **The lease on users.** A gateway needs answers from a majority of voting regions, and its own answers
  renew nobody's. Its timestamps still set a frozen node's clock forward, since its requests rely on that.
- **Slowness.** A gateway syncs nothing, so it would make every voter look slow beside it.
- **The leaders' place.** Counting Mumbai would rule out us-west, and with it the sharing of leaders on a
  busy cluster. So Mumbai takes 220 ms for the shards that us-west leads.

## Measured

`onetrip-lab bench` ran on `--topology two-gateways`, with one node a region and 8 shards. The machine was
crowded, so the voting regions too were 6 to 12 ms over their floors. These are players' median writes, in ms.

| | Sydney | Mumbai | On the fast path, in all regions |
|---|---|---|---|
| Through the nearest voting region, computed | 240 | 252 | |
| The floor | 200 | 190 | |
| 300 writes a second, with the leaders in us-east | 206.7 | 196.0 | 99.5% |
| 1,000 a second, the same | 205.7 | 195.7 | 99.2% |
| 1,000 a second, in two later runs | 206.5, 207.1 | 222.1, 222.7 | 99.4%, 99.5% |

In the last two Mumbai took the round trip to us-west, so the busy nodes had evidently spread their leaders.

The fault check on that topology also found a bug that had nothing to do with these regions. Its final read is
one pipeline of 16,384 commands on keys with no tag, and one of those was refused. Repeating that by hand, about
one such pipeline in fifteen hung for good, in any region, since its connection was not woken. It needs the last
reply of a chain to come in the very turn that gathers the next. With the fix, a log line showed the case twice in
about sixty pipelines, and none hung. The replies of `PING`s do as well as a chain's: without the fix, 300 to 500 of
them ahead of 900 `SET`s hung twelve connections of twelve. The test sends those.

## Left out

Reads after `READONLY ms` go to the leader. From Sydney, asia's checkpoints would take 105 ms in place of
200, but the patience for such a read is 200 ms, and it would need a rule of its own.
