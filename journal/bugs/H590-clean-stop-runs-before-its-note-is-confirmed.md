# H590: a cleanly stopped node ran before its note was confirmed, and could not resume

## How it showed

In a review's scenario, one node of three regions was gone, and its replacement was still catching
up. A second node stopped cleanly and started again. A node that had seen the stop, but held no
replica of the shard, took 3 s to answer. The shard then served nothing until the operator trusted
the disks.

## The cause

Since [H430](H430-restart-waits-for-a-node-that-was-replaced.md), the replacement's answer counted
for its region. So the node ran after a second, with its note unconfirmed. Its replicas can resume
only as they open, and no election was possible.

## The fix

An owner that does not call itself a voter does not count while the note may yet be confirmed. That
is so while it lacks only the answers of custodians that are not being removed.

## The test

The scenario `clean_stop_resumes_after_a_slow_custodian_during_a_replacement`.

## The cost

In H430's own case, a node that was stopped cleanly now also waits for a silent custodian, until that
answers, restarts or is replaced, or the operator ends the wait. No format changes.

## The review

A slow custodian that is being removed was still not waited for. The fix for that,
[H821](H821-a-note-confirmed-late-was-of-no-use.md), has replaced this one, and its cost is gone.
