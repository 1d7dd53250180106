# Users and settings that belong to the cluster

## The problem

In 0.1.0 each node read users and every setting from its own file. Following the guide gave two
wrong results. A node that was added later accepted a revoked password and refused the current one,
because `init --add` wrote the users that the cluster began with. And it had the default
`once_ttl_s` where the others had an hour, so 4 of 16 repeated orders were charged twice. Revoking a
password took two restarts of every node.

## Which settings moved

The test was whether a promise to a client, which cannot know the node that it will reach, depends
on the value, or whether nodes that differ work against each other.

| Setting | Belongs to | Why |
|---|---|---|
| `users` | cluster | A revocation is worth nothing unless it holds everywhere. |
| `once_ttl_s`, `request_timeout_ms`, `feed_retention_s` | cluster | Each is a time that is promised to clients. |
| `leader_regions` | cluster | Leaders that disagree hand a shard back and forth. |
| `write_path` | cluster | A mixture is safe, but is none of the designs that the setting is there to compare. |
| `regions`, `nodes`, `shards` | fixed | They were already checked against the data and the peers. |
| `election_timeout_ms` | node | No answer depends on it. A value that is too low stops elections, and `config set` needs a leader, so it must be possible to mend in a file. raft-rs also fixes it when a replica opens. |
| `tls_*`, `cluster_secret` | node | A node needs them to reach the map. A mismatch keeps it out, loudly. |
| `resp_tls`, `allow_no_password`, addresses, `join` | node | They describe its own ports. |
| `feed_log_mb`, memory, threads, rates, logs | node | They describe its own machine. |

## Where they are kept

The map already had a compare-and-set, gossip, a place in the node file and a way to new nodes. A
second versioned document would have needed all four again, and saved only a reader for old maps.
The map holds JSON text that the protocol does not read, so a further setting changes no stored
form.

## A node that missed a revocation

1. **Gossip alone.** A node that comes back hears the map within a round trip. But it has taken
   commands meanwhile, and its client sends them again until they run. A thief only has to keep
   writing to a node that is cut off.
2. **Peers drop the messages of a node with an old map.** This was the first idea, since peers
   already do so for an old disk. It fails in the same way: the command waits in the node, and goes
   out once the node has the new map.
3. **A lease.** A gateway takes commands on data only within 5 s of a heartbeat that a majority of
   regions answered with no newer map, and a change waits out the leases of silent nodes. A command
   that was taken is then always from before the change returned. This was chosen.

With the lease switched off, all 17 writes that the test sends under a revoked password were
applied.

The lease holds in clusters without users too, since a node with an old `once_ttl_s` is as wrong as
one with an old password. It costs one reading of the clock and two loads for each command, which
was not measured. A change takes about 6 s while a node is down. A node that is cut off from the
other regions no longer serves through a neighbour that is not, which `/readyz` never offered
either.

## Lowering `once_ttl_s`

Each token is stored with its own life, so the first guess was that nothing had to be done. But a
first send may be lost, and its repeat may store the token after the change, with the short life.
A third send, within the time first promised, then runs again. No node can tell such a repeat from
a first send. So new tokens keep the old life for that long, unless the operator says `--now`.

## A config that disagrees

- **Refuse to start.** Every config disagrees after a `config set`, so no node would come back from
  a crash.
- **Refuse if the line was edited since the last start.** That needs more in the node file, knows
  nothing after a lost disk, and refuses a node that was down for the change and whose file was
  corrected meanwhile.
- **Go by the cluster, and say so** in the log, `status`, `serve --check` and an alert. This was
  chosen. Its weakness is an operator who edits files as before and reads none of the four.

With users out of the files, a lost admin's password needed a new way back. A flag of `serve` would
have been left in service files, and have brought old passwords back at each restart. So `config
apply` is a command, which proves itself with a node's key. The lab uses it when it resumes.

## Restores

Moving users out of the files made a new hazard: a cluster that is created again after a disaster
begins with whatever the old files say. So a backup records the users and settings, and a restore
lengthens the promised times to match. Taking over the backup's users was rejected, since it may be
older than a revocation too, and would end the admin's own connection half way. The restore names
the differences instead. The review below added that it revokes what the backup knows to be revoked.

## The first values of an old cluster

Its configs may disagree already. Taking the first node's would make the result depend on an order
that nobody chose. A vote among all nodes lets added nodes, with their revoked passwords, outvote
the first ones. Keeping only the users that all list would lock the game out. So the users are the
commonest list among the first nodes, and promised times take the longest value.

## Review

The operators' cases were run again by the guide: rotating a password and the authority, adding a
node, a restore in place and into emptied nodes, and a lost majority. These faults were found.

- **A restore into emptied nodes brought a revoked password back,** and with `--replace` it also
  lost the longer `once_ttl_s`. Nothing told an old config's password from one that the operator had
  just written there. So the map remembers each hash that came from a file, and a restore revokes
  those that the backup no longer lists. Remembering every revoked hash would have grown with each
  rotation. A revocation after the last backup is still lost with the cluster.
- **A change could run late.** The tool turns to another node after a minute of silence, and a
  paused node runs the first copy when it wakes. That could add a user again who had been removed
  since. This was found by reading. A deadline would have needed the tool's clock, so a change names
  the version of the map that the tool saw.
- **The lease kept the feed from a minority,** although 0.1.0 documents that it goes on, and after a
  disaster it is the only way to the writes since the backup. An admin may read it again, which is
  an exception to the promise. Opening it to all would have made that exception cover the game's
  users.
- **A restore waited only for the lowered `request_timeout_ms`.**
- **A restore from a pipe with `--replace`** would have deleted the data before its second reading
  failed. Refusing pipes by their type would have broken the test that holds a restore halfway with
  one, so the file is opened again first.
- **`feed --exec ""`** moved the cursor past changes that nobody had read.
- **A restore that another had overtaken** went on asking for two minutes.
- **Correcting `--peer` while a node ran at the first address** made two machines one node, and the
  move never ended. That is now refused.

The lease was tried on five regions of two nodes, with a write through every gateway for 10 s of
each fault. It refused nothing under a stalled log, with the disks of two regions hung, or with two
of a region's links down. Under cuts, one-way or not, it refused only in the regions that were cut
off. It also refused nothing at nodes that had a twentieth of their cores, or 1.5 s more on their
links.

One loss remains. A node saves a new map before it goes on, so a change of the map while its disk
hangs stops its heartbeats, and 5 s later its gateway. That node fails `/readyz` already. Saving in
the background would let it confirm a change, crash, and then vouch for the old map.

The lease has no deliberate break, since the simulator has neither gateways nor users. A test of the
nodes alone now cuts links at random, and checks both that a node never vouches for an old map and
that one which reaches a majority always has its lease.
