# Following the operator's guide

Someone who had not written [the guide](../docs/operating.md) followed it on six fresh 2-core
machines, with a seventh as the operator's desk, at dfa7683. The three regions were 70, 90 and 150
ms apart. The machines do not boot systemd themselves, so each ran a minimal Debian 12 under
`systemd-nspawn`, on the machine's own network, and the commands were typed there as root.
`onetrip init` ran on an eighth. Thirty redis-py players made purchases under `ONCE` and checked
every reply.

## What was run

| Step | Outcome |
|---|---|
| Deploy, with the unit, TLS and the TCP settings | As written. The unit and the settings came back after a reboot of the container |
| Rolling restart; rolling upgrade to a build with the first two fixes below | Slowest write 0.6 s |
| `kill -9`, an emptied folder, an old copy of the folder | Whole again after about 4, 5 and 8 s |
| Add a node; replace a live one, interrupted, and remove a third meanwhile | 72 s, and about 160 s for the other two. Only 140,000 keys: the rests between moves dominate |
| A region's only machine destroyed, and replaced | 8 s |
| The leaders' region cut off, then a second one | The players of that node waited for their own 12 s timeout, and went on elsewhere. With two cut off, `UNKNOWN` until the heal |
| Backup during a move and with a region down; restore into other regions and 16 shards | 77 MiB in 2.6 s, and back in 12.7 s. The count of keys, and every wallet and inventory, were the same. A changed byte was refused |
| On that cluster: [a new authority](../docs/security.md#certificates), a full disk, a stop of all nodes | As written. The slowest write of the nine restarts took 1.2 s |

None of 278,751 purchases was lost or doubled, and `verify` passed whenever all nodes were up.

Not run: five regions, a damaged file, a reboot of the machine itself, and the unit's limit of
65,536 open files, since the machines allow 20,000.

## What it found

Only the first two fixes were tried on those machines.

- `onetrip status` at a starting node said "corrupt message of type InvalidContentType": the node
  explained itself in plain text on a TLS port.
- A node that waited for `node add` accepted HTTP connections and never answered, so `curl` hung, as
  a load balancer's probe would.
- `ONETRIP_AT` named one node, and the guide's own steps lose or remove nodes. It now takes a list.
- A typo in the config leaves `systemctl restart` successful and the node in a loop of restarts. The
  guide now checks first.
- `init --add` named only the bootstrap nodes as contacts, though all may have been replaced.
  `node remove` undercounted the bytes copied.
- The guide did not say where the data goes, who needs port 8001, that clients need a timeout, or
  that a removed node must be disabled. Four alerts had no advice, and the example's node names were
  not those that `init` gives.
- Left as it is: a removed node is not told so, and complains of missing peers until it is stopped.

## Again, at 7d64a0e

The unit had changed, since bootstrap nodes now write `onetrip.toml.grown`. So someone who had
written neither followed the guide again, in the same kind of container, on five machines and a
desk, with three regions 70 to 90 ms apart and thirty players.

| Step | Outcome |
|---|---|
| Deploy with TLS, from an earlier build; rolling upgrade to this one | As written. Slowest write 1.4 s |
| Add a node; replace a live bootstrap node; remove another | 24, 44 and 26 s. All three bootstrap nodes wrote the note, under the unit's restrictions |
| All bootstrap nodes emptied and started, the two removed ones too, while the added nodes were paused for 25 s | They answered `TRYAGAIN` and named the note. The one that was a member caught up afterwards |
| The same with `join` set and the notes deleted | Likewise, and it wrote its note again |
| Backup under load; a last one restored on the old machines | **Stuck as written**: the guide says to set `join`, and its restore did not say to unset it. The log did name `join`. Without it, every wallet and inventory was right |

None of 54,365 purchases was lost or doubled, and `verify` passed each time. Also corrected: Deploy
never mentioned `join`; a `join` at the end of the config lands in a `[[users]]` table and is
refused; an upgrade did not mention the unit; and a replaced node must be disabled too. Left as it
is: when no node of `ONETRIP_AT` serves, `status` gave only the last one's "connection refused",
though others could have said why they were waiting.

## The alerts

A real Prometheus watched the first cluster. `OnetripNodeDown`, `OnetripNodeCutOff` and
`OnetripShardNotServing` fired when they should. `deploy/alerts.test.yml` makes all eleven fire,
each beside a node that stays just short. That alone would have proved little: it passed while the
two rules on quantiles could never fire, because real histograms lacked their `+Inf` bucket. So a
test also compares its inputs with a real node's `/metrics`. After the fix, against a lab cluster
with its log stalled, Prometheus gave both quantiles and `OnetripLogLagging` fired.

## After the fixes

Somebody who had written none of the fixes since b542b10 followed the documents again at b551501.
This time all nodes were plain processes on one machine, so **the steps with `sudo` and the unit
were not run.** The cluster had three regions, TLS and no delays. From the move on, one client
counted under `ONCE`, and none of its 5,396 writes was lost or doubled.

| Step | Outcome |
|---|---|
| [The move from b542b10](../CHANGELOG.md#010), with the same configs and an added node | Every kind of key, a deadline, a script and a token were kept. The new program refused an old folder, and could not back up the old cluster. An old cursor got `FEEDGAP`, and so did `feed --backup` with the old backup |
| Rolling restart; add, remove and replace a node; a stop of all nodes | As written, with the notes `.grown` and `.drained` where the guide says |
| An emptied folder, an old copy of it, and another node's | Caught up; set aside and caught up; refused |
| With one region down, a clean stop and then a crash of a second | It served again after the stop. After the crash it named the missing node, and served after `onetrip trust-disks` |
| A new authority, in three rolling restarts | As written |
| The feed from now, from a backup's cursor, and with `--backup` and `--part` | As written |
| [Moving from Redis](../docs/moving-from-redis.md) with RedisShake 4.2.0 and 9,002 keys, and going back, on five regions | As written. The first comparison found the rounded scores, and the way back found five changes |
| A restore on the old machines | `onetrip bootstrap` was refused until the notes were deleted, and then all went as written |

On a clean clone, `./run` built in five minutes on 32 shared cores, and its purchases took 1 to 4 ms
more than the floor. Against it, the README's and the feed's examples gave what they say, and so did
those in Python, Go, JavaScript, Java and Rust. The size limits that we tried were as listed, but
three small ones were missing from the list. Twenty of the lab's experiments ran at 1,000 writes a
second, with every answer right. The machine was too crowded for their times to mean anything.

At 4c08433 we repeated `./run` in that clone, the README's examples, and all of the table but the
move from Redis, with the same outcomes. On both commits we also restored a backup of b542b10 with
some 190 keys and 112 tokens into 3 shards, and a backup of that into 64. Every key was the same. So
was every repeat's reply, but for the three kinds of block that the changelog names.

`onetrip status --wait` can succeed while its text still says that a node's replicas have restarted.
The verdict comes from the replicas themselves, and that line from the node's last look at them.

## From the Debian package, for 0.6.0

The reader was a model that had not seen the project, and began at the README. It used the programs
of ee1266c0 and of 0.5.0. It read the package's recipe and units before deploying, and no Rust until
the first pass was over. Each "machine" was an overlay of `/etc`, `/usr` and `/var` on a RAM disk, into
which `apt install` put the package. All shared one network namespace, with the guide's addresses on
its loopback and no delays. So the configs' `0.0.0.0` became each node's address, and each node got
less memory and fewer threads. **There was no systemd.** The units' commands ran as unprivileged
users, without the units' other restrictions, and the TCP settings were not applied.

| Step | Outcome |
|---|---|
| Deploy three regions with TLS and passwords, one config having CRLF and a byte order mark | As written, up to the proxy |
| The README's purchase, through the proxy and repeated at a node | Bought once |
| Users, `--tokens required`, a password file with CRLF and a byte order mark | As written |
| `status`, `top`, `verify` and `/metrics` | As written. Every metric that six of the pages name was there |
| Backups to a folder and a file, `--follow`, a rollback, and `--until` with `--match` | As written |
| The feed, from now and from a backup | As written, with `FEEDGAP` after the rollback |
| Replace a live node, and rebuild one under its name; add and remove a region with only gateways | As written |
| Restore on the old machines | Refused until the configs had an admin again. The error said so |
| From 0.5.0 node by node, back, forward again, and finalize, all by `apt` | As written. One client's 1,180 increments under `ONCE` each counted once, and `verify` passed |

It found no fault of the programs, and these faults of the documents and the package:

- **The guide's last step failed as written.** Step 3 exports `ONETRIP_USER=admin`, which the proxy
  reads too, so it offered `default`'s password as the admin's and got `WRONGPASS`. By its `--help`, a proxy
  started in that shell with no `--password-file` would serve its machine as the admin.
- The proxy's unit was explained only in its own comment. `init` writes `ca.pem` for its owner alone, and
  the unit's user could not read a plain copy. The guide now installs the unit's three files.
- The guide gave the proxy one node. When that had been replaced, a restarted proxy reached nothing.
  A running one did not follow a restore into a new cluster, which it does only through a node in `--to`.
- The first `onetrip user add` made every bootstrap node raise `OnetripConfigDisagrees`, since the guide
  to deploying did not say to delete the users from the configs.
- No page showed `redis-cli` with TLS and a password, or how to rehearse on one machine.
- `scripts/build-deb` could not pack a program that was built already, and the guide did not say where
  the package appears. Removing the package left the proxy's unit enabled. That fix was not run.
- The command for `@node` lacked `--tls-ca`, `config apply` lacked `sudo`, and `apt -y` refused to go back
  without `--allow-downgrades`. `bootstrap` asks for no confirmation within a minute of `init`.

One start failed with "Address already in use" on the peer port. Our script had taken the old process
for gone once its main thread was, which is the likely cause. After it waited for every thread, none
of the upgrade's nine restarts failed.

Left as they are: a backup prints its cursor, which has 3 kB with 256 shards. The README's script raises
a Lua error for a player with no wallet, and changes nothing. `init` suggests running `onetrip serve`
by hand, where the guide uses the unit.
