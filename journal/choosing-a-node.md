# Which node the operator's tool believes

## The problem

With the first address of `--at` cut off and four regions serving, `onetrip status` said that no
shard served, `verify` found no leaders, and `node replace` failed. A node that is cut off takes
connections and answers `PING`. Three subcommands had retry loops of their own, and the rest had
none.

## The options

- **Try the next address after an error.** A cut-off node's status is no error, and its `backup`
  fails only after 30 s.
- **Have a cut-off node refuse.** After the loss of a majority, its view is the only one there is.
- **Ask every address each time.** Each status asks every node, so forty addresses would make 1,600
  reports at each poll, and one paused node would cost its timeout of 8 s.
- **Compare views only when in doubt (chosen).** The first address is used if it sees every node
  within a second. Otherwise all are asked, and ranked by whether they reach a majority, by their
  map's version, by the shards that serve and by the nodes that are up. Once one has a majority, the
  others get one more second.

A view that has no majority, or an old map, is printed with a line that says so.

## What else it showed

Once `node add` could turn to another node, that node might not know the new one yet, and "no shards
are on their way" would have read as success. The command now waits for the map's version that its
change returned.

`holds` counted only voters that a leader named, so it fell to 0 on a node with all its data.
Without a leader it now takes the replica's own word. `node add` had leaned on the old count to wait
out an election, and now asks each shard instead.
