# D18: a repeated bootstrap created a second cluster

## How it showed

The first machines had been replaced, and came back empty with their first configs. `onetrip
bootstrap` made a cluster of them, and one key then answered 1 there and 101 in the real one.

## The cause

A bootstrap needs every node in `nodes` to be empty. That proves that no cluster is left only if the
cluster never had another node or address, and the only record of that was in the data folders.

## What 0.1.0 did

It kept that record in more places: a `.grown` note beside each first node's config, and another
beside the operator's password file. The members also went on dialling the first node once it was
removed, and every address that it had left. Each review found one more case, and the last stayed
open: all the machines built anew, the operator's note lost, and the members silent.

We had argued that no rule could close it, since any input that allowed the first bootstrap can be
presented again. That was wrong twice. The date cannot be presented again, and neither can a number
that a process has drawn.

## The options

| Option | What became of it |
|---|---|
| A permit file that a bootstrap uses up | A copy of it in an image is as dangerous as the command was. |
| A deadline in every config, an hour ahead, with no growth before it | Safe, but a new cluster could not grow for an hour, and a person who is late must edit every config. |
| The same, but a minority of regions may grow at once | The second region still waits, and a cluster of one region cannot grow at all. |
| A permit that ends early, once the cluster exists | Rebuilt machines cannot know that it has ended. A request that works for an hour rules out growth for that hour. |
| Make the second cluster harmless | It is not: game servers that reach it find every key missing. |
| **The operator confirms an id that the deciding process has drawn** | Chosen for people. It needs no clock and no wait. |
| **A short deadline, which a script can choose** | Chosen for scripts, which would only feed an id back, and so ask for a new cluster each time. |

## The fix

The id is that of the first node's process, and becomes the cluster's. A process creates one cluster
at most, so a confirmed request cannot work twice.

`onetrip init` also writes `bootstrap_before`, a minute ahead, so that a script which sets a cluster
up at once needs no change. The clock of every first node must be before that time, since a minority's
may be wrong. Until 3 s after it by the cluster's date, no node is added, and a first node whose
address has changed refuses to run.

Both `.grown` notes, the list of former addresses in the node file, and the calls to removed nodes and
abandoned addresses are deleted.

## The tests

- `emptied_bootstrap_nodes_start_no_second_cluster_while_the_members_are_paused` and
  `a_lone_bootstrap_node_that_was_drained_and_emptied_starts_no_second_cluster` now leave nothing of
  the machines but their configs, and repeat the confirmed command too.
- `configs_create_a_cluster_unconfirmed_only_for_as_long_as_it_cannot_grow` follows the deadline.
- The scenario `emptied_bootstrap_nodes_create_no_second_cluster` fails under the break
  `BootstrapRepeated`.

## The cost

A person types one more command. An operator who confirms is believed, even at addresses that a
running cluster has left, where 0.1.0 refused. A config that lists no `nodes` still creates its
cluster unasked, so it must not be used again once that cluster has been given peers.

## A lone node before its restore

Until 0.6.0, such a node answered nil for every key until a restore began. Nothing at its first start says
whether one will follow.

| Option | What became of it |
|---|---|
| Always wait for `onetrip bootstrap` | The only one that a stray write cannot defeat. But every laptop's config and every script for one node would stop working. |
| Wait only if the node has users, or listens beyond loopback | The others still answer nil. |
| Create the cluster at the first write | Libraries never get that far, since a node with no cluster refuses their handshakes. |
| Create it with its gates shut | `/readyz` fails, so a script that waits for it never sends its write. |
| **Create it, and refuse reads until a write, a restore or `onetrip bootstrap`** | Chosen. Only programs that read first need the command. |

The mark is in the cluster map, so it outlasts a restart. A client that writes before the restore has begun
a history of its own, and the restore then refuses to run without `--replace`. At first `BATCH` and `ONCE`
counted as writes, for fear that a refusal would give a batch's repeat other tokens. But the packages send
every read in a batch, so theirs got nil and ended the wait for everybody. The fear was groundless, since a
refusal fails the rest of its batch. A package that reads first now repeats until its time is up. The test is
`a_new_lone_node_answers_no_read_until_a_write_a_restore_or_the_operator`.
