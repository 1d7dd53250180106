# Upgrades without a stop

## The problem

Every release up to 0.3.0 raised the wire version, and nodes with different wire versions refuse
each other. So an upgrade stopped the whole cluster, and the only way back was a backup. The new
program also marked a folder as its own the moment that it opened it.

## The design

The cluster has an active version. Writers ask for it, and readers accept every form. It rises in
two changes of the cluster map:

1. `required` rises. A node that saves such a map first marks its `FORMAT` file and its links, and
   then writes its node file in a version that 0.3.0 refuses.
2. `active` rises, in a compare-and-set against the very map that every node has confirmed.

With one step, a node that was down could come back as 0.3.0 on a folder that says nothing, and meet
a peer that has not heard either. Before the first step we check that all nodes are up and new, so
that the usual refusal closes no way back.

## Options

None of these was built twice. They were weighed by reading the code.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the version lives | In the map's JSON text, left out while it is the oldest. The map is already saved before use, spread by gossip, and given to empty nodes. | A field of the map: it is nested in heartbeats and node files, so nothing can be appended to it. An entry in each shard's log: gateways, links and heartbeats need the version too, and no command's result differs between these two releases. A release that changes a result must still put the version in the request. |
| How the parts of a node learn it | One shared atomic in their settings. | With the other live settings: the simulator draws different settings for each process, and storage and the node's state machine get no live settings. |
| How a link agrees | The preamble's last byte, which 0.3.0 ignores, names the newest wire version that the dialer speaks. | Dialling with 16 and again with 15: it doubles handshakes, and an empty 0.4.0 node could not be told from 0.3.0. |
| Links that are open already | Finalizing asks twice: whether each node has the map, and only then what it runs. | A check on every frame of every lane, which would be on the path of each write. |

0.3.0 drops JSON fields that it does not know whenever it rewrites the map, and even
`onetrip config get` may do that. So the text must be the same byte for byte until `required` rises,
and cordons are refused until the upgrade is finalized. An empty 0.4.0 node proposes a first map
with the new version in it, which also keeps it from creating a cluster with empty 0.3.0 nodes.

The simulator cannot run the old code. It walks every message, logged operation and node record with
a serializer that knows the names in 0.3.0's pins. That finds a new variant or field, but not a new
meaning of old bytes. Only the run with the real old program covers those.

## What the runs showed

`onetrip-lab experiment upgrade --server` with the `onetrip` of 0.3.0, on 32 cores that other work
kept over 90% busy. So the times say little. No run gave a wrong reply or a wrong final state.

| Run | Build | Regions x nodes, writes/s | Load average | Requests | Replayed by new, by old | Verdict |
|---|---|---|---|---|---|---|
| 1 | first | 5 x 1, 2,000 | 110 | 804,399 | 1,949 and 1,916 | Passed |
| 2 | first | 3 x 2, 5,000 | 110 | 2,167,259 | Not printed | Failed |
| 3 | with the new admission and local reads | 5 x 1, 2,000 | 190 | 802,472 | Not printed | Failed |
| 4 | the same | 5 x 1, 2,000 | 130 | 805,563 | 1,870 and 1,709 | Passed |
| 5 | f460aeb1 | 3 x 2, 5,000 | 130 | 2,169,149 | 4,571 and 4,546 | Passed |

In run 2, 13 writes got "could not be run in time", and succeeded when repeated. They fell in the
step that runs `verify` and `backup`, when no node was restarting and writes took up to 6 s.

Run 3 shared the machine with a soak of four other clusters' tests as well. It collapsed twice, for
40 s and for over 75 s, each time after a node was restarted or killed. A fifth of all requests were
refused, mostly as overloaded, and some writes were given up.

A starved machine is the likely cause of both, but that was not shown, and a later pass does not
show it. No cluster of one release was run beside them as a control. The checks were left as they
are. A run on cores of its own was cut short after 100 s, with ten of the twelve steps done.

## Wrong guesses

- The experiment first demanded that no request be refused during a planned restart, and failed on
  one or two at the first SIGTERM. They were "this node is shutting down", from the 0.3.0 node,
  which is how any restart sends clients elsewhere. It now allows that error and "this node is
  starting", and no other. In return it judges the steps with kills too.
- We took the first runs of the tests with real processes for passes, but `cargo test --test` does
  not build `onetrip`, so they had run the previous build.

## Review

The experiment passed once more, on the first build with the fence: 803,557 requests, of which 237
were turned away by a stopping or starting node.

Its new criterion was checked by a second reader, and is right. A node that stops must turn its own
clients away, and 0.3.0's way of doing so cannot be changed. Every write must still be answered, and
any `UNKNOWN` or other `TRYAGAIN` fails the run. So "no failed write" holds for a client that repeats
under `ONCE` at another node, as in any restart.

A node was frozen between the two changes of the map, and came back as 0.3.0 on its unmarked folder.
Its peers refused it, and a second `--finalize` ended the upgrade once it ran 0.4.0.

One answer was wrong. A cursor of `SCAN` from 0.3.0 is all random bits, but 0.4.0 read a shard out of
it, and ended the scan without an error after 500 of 12,000 keys. A scan that alternated between two
new nodes began its shard again for ever. Until the upgrade is finalized, another node's cursor is
now refused, as 0.3.0 does.
