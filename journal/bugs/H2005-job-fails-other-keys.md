# H2005: a job on a busy key fails other keys' requests

This bug is open.

## How it shows

An outside test of the core renamed a leaderboard that was being written. Other keys of its shard
got `TRYAGAIN`.

## The cause

The writes that wait for the job take room that the whole shard shares, at the leader and at the
gateway.

## What might fix it

Refusing them at the leader alone did not help. [The page on jobs](../jobs.md) has a design.

## The test

`known-issues/slow/H2005-job-on-a-busy-key-fails-other-keys.py`, which is expected to fail.
