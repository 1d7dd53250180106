# Cordons, moves by hand, and regions' names

An operator could empty a node of leaders only by stopping it, which also costs a vote. No command
moved one busy shard, and a region's name was fixed for good. All three are now changes of the
cluster map. None is on the path of a write, so the options were weighed and not measured.

## Cordons

A cordon is a penalty in the ranking of regions. It outweighs `leader_regions`, slowness and load,
and is outweighed only by a region that could not write at all. Elections use the same ranking.

- Having the node report that it is leaving would have needed no new code in placement. But that
  also fails `/readyz`, takes away its witnesses, and so raises its own region's latency.
- A hard rule, that a cordoned node never campaigns, could leave a shard with a majority and no
  leader, when that node has the longest log.
- A flag in the node's memory would be lost in the very restart that maintenance brings.

In the simulator, with 24 shards on 15 nodes, idle and busy, the leaders left one node, its region
and both free regions within 15 s each, and then none moved for 10 s.

## Moving a shard

The command changes one owner in the map, and the code that adds nodes does the rest. The move is
not pinned, so the next change of the region's nodes evens the counts out again. A pin would need a
way to list and drop pins, and a rule for draining a node that has them.

## Renaming a region

A region is a position everywhere but in three checks: the node file against the config, an empty
node's config hash against its peers', and an added node's config against the map. Configs are edited
one at a time, if ever, so both names must pass. We first meant to keep every former name in the
map. That is not needed: each region has a bootstrap node, so comparing those nodes' names and
positions catches a reordered `regions` without looking at any region's name.

The Rust client compared names to tell which nodes are near. After a rename it would have taken its
own region's nodes for distant ones, so it now keeps the position.
