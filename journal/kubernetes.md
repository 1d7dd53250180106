# Running on Kubernetes

## The problem

A StatefulSet gives all its pods one config and one command, while each node needed a file with its own
name, and somebody had to run `onetrip bootstrap`.

## One config

| Option | What became of it |
|---|---|
| An init container writes each pod's file | It needs a shell in the image, and helps nobody outside Kubernetes. |
| Variables in every value | A `cluster_secret` with `${` in it would change its meaning. |
| **Variables in the six keys that differ between nodes** | Chosen. |

A node keeps notes beside its config. Two that shared a writable file would have overwritten each other's,
so those notes then have the node's name in theirs.

## The first start

| Option | What became of it |
|---|---|
| A Job runs `onetrip bootstrap` | It needs the admin's password in Kubernetes. As a hook it blocks the first install until the other regions are up, and as a plain Job it cannot be upgraded. |
| The chart sets a deadline when it is rendered | Every upgrade would renew it, and empty nodes could then create a second cluster. |
| **The nodes ask themselves, until a deadline that `init` wrote** | Chosen. It is the rule that scripts already had, so it needs no new argument for safety. |

Helm can make certificates, but not the same ones in three Kubernetes clusters. So `init` makes those too.

## What was not tested

We have no container engine and no Kubernetes. `scripts/check-chart` stands in for DNS, volumes, variables
and probes. It cannot show what an admission policy, a storage class or a read-only root would do.
Its first stand-in for DNS was nss_wrapper, which is not safe for threads: one node spun, and another ended.
