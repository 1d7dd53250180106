# D805: a Rust client that outlived a rollback acknowledged writes without a majority

## How it showed

In a review of [D13](D13-client-outlives-its-cluster.md), all the nodes were restarted from earlier
copies of their disks while a Rust client kept running. The log was then stalled, and the client
acknowledged a write that only the leader had.

## The cause

The cluster keeps its id, so the client was admitted. The restart's election gave the term that the
client already knew, and it went on believing that the log was committed as far as the old one had
been.

## The fix

A Rust client forgets how far each log has got whenever it connects to a node. After a rollback,
every answer comes over a new connection.

A client that knows a later term than the cluster's still takes no answer, so its writes end in
`UNKNOWN`. It cannot tell that from a stale node. A rollback of a majority is outside the promises,
and the operator's guide says to connect new clients after one.

## The test

`a_client_that_outlives_a_rollback_takes_no_new_entry_for_committed`.

## The cost

A write that is waiting for its commit just then may wait for the next word of the log, or for its
retry timer. Gateways are unchanged, since they do not outlive their nodes.

## The review

By reading, no request is left waiting on a quiet shard. One that is overdue asks for the view, and
the leader answers that with its commit index too.
