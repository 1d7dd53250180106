# O765: `status --wait` succeeded, and said that a node's replicas were waiting

## How it showed

Just after a restart, `onetrip status --wait` succeeded and also printed that some of a node's
replicas "have restarted, and take part only after an election".

## The cause

The verdict was right. A shard counts as whole only if each of its voters reports that it is not
doubted. The line came from the node, which looks at its replicas only every 200 ms.

## The fix

The line is left out when every shard is whole. `status --json` still has the node's own word in
`waiting_for`, which may be that much older than `whole`.

## The test

`a_whole_cluster_is_not_said_to_wait_for_restarted_replicas` in `crates/server/src/cli/status.rs`.

## The cost

None.

## The review

By reading, the change cannot alter the verdict or the exit status. A node gives only one reason to
wait, so while the stale one is left out, a second one shows only with the node's next sample.
