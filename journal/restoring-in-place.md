# Restoring in place, and never serving an empty cluster

## The problem

Trying 0.1.0 as an operator showed two wrong answers.

- After `FLUSHALL` and a restore, a payment from after the backup was sent again under its token. It
  was answered with 600, and the wallet held 100. A flush spares tokens, and a restore only checked
  that there were no keys.
- Between `onetrip bootstrap` and `onetrip restore`, and between `FLUSHALL` and the restore, the
  cluster was ready and served empty wallets.

## What else a shard remembers

We went through every kind of cell and every field of the replicated state.

| State | What a restore does | Why |
|---|---|---|
| Packed and loose tokens | Deletes them | They describe writes that are undone. |
| Watch marks | Deletes them, and strips them from the backup's headers | A mark that came back let an `EXEC` pass although the key had changed twice. A flush also spared those of absent keys. |
| Homes, the indexes of expiries, timers and garbage | Deletes them | They belong to keys. |
| Locks | Waits for their release | A release writes back values from before. |
| Transactions' records, the ledger, the horizon | Keeps them | They refuse late decisions, and other shards may need them. |
| Scripts | Keeps them, with the later of two lives | They are named by their contents, and gateways remember that they are there. |
| Times that `TIME` has told | Keeps them | Time has not gone back. |
| Sessions and stored replies | Keeps them | A resend of a write from before the restore must not run again. |
| The cluster's own keys | Keeps them | They hold the map. |
| Sends under way | Waits `request_timeout_ms` | See below. |

## Emptying a shard

- **Run a flush behind the gate, and then delete the rest.** A flush that was held up in a paused
  node would wipe the restored data, so it would have needed the restore's id. It also logs a
  deletion of every key for the feed, which ends at a restore anyway.
- **Give tokens an epoch.** That puts a comparison and some bytes on every write, for a rare event.
- **Delete cells as they come (chosen).** Nothing reads a key behind a shut gate, so no order need
  be kept. A step takes 8,192 cells and one commit. On one crowded machine, with three regions and
  eight shards, 600,000 keys with a time to live (1.8 million cells) went in under 10 s. We did not
  try more. Packs go by one new operation.

A request to replace the data names the first gate's state, as every change of a gate does. In our
first sketch it was a plain flag, and a copy that a paused node ran later would have emptied the
restored cluster again.

## Sends from before the restore

A first send may be held up while its repeat runs and is acknowledged. The restore undoes the repeat
and drops the token, and the first send would then run as new. Marking all earlier stamps as late
would have refused each gateway's first write after the restore too. A send's deadline gives the
same for nothing, so the gates stay shut for `request_timeout_ms`. A large restore takes longer
anyway. The wait is skipped for a cluster that keeps no token and is not being replaced.

## Creating a cluster closed

- **Shut the gates just after the bootstrap.** That only shortens the window.
- **Create every cluster closed, and have `bootstrap` open it.** It needs no stored flag. But every
  bootstrap gains a step that can break off, and a first node of a 0.1.0 cluster that had yet to
  make its replicas would start from another state than its peers.
- **A flag in the bootstrap record (chosen).** Each shard's first state then has a shut gate. It
  changed the node file.

## Readiness

A node reads its replicas' gates from its store. We first assumed that the store is a quarter of a
second behind, which is the simulator's setting. The server's is 8 s, and the tests found nodes that
were not ready after the restore had ended. An entry that changes a gate now goes to the store at
once. Looking for the gate among every entry's effects would have cost each write something.
