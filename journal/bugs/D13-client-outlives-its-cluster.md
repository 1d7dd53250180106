# D13: a Rust client that outlived a restore acknowledged writes without a majority

## How it showed

The nodes were wiped and a backup was restored at the same addresses, while a Rust client kept
running. A payment in a region that was cut off was acknowledged, and the majority never had it.

## The cause

A node admitted clients before it had a cluster, and kept them once it had one. The client went on
judging answers by the old cluster's term and commit index.

## The fix

A node refuses the client lane until it has a cluster, and from then on the existing check refuses
clients of another. A client that finds another cluster at most of its addresses fails each new
command at once, with `Error::Invalid` and a message that says to connect again.

## The test

`a_client_that_outlives_its_cluster_stays_out_of_the_next_and_says_so`.

## The cost

A program must make a new client after a restore. `Client::connect` polls a seed that is starting,
where it used to wait on one connection.

## The review

A review read how clients are admitted, and what becomes of commands that are under way when the
cluster is replaced. It found nothing.
