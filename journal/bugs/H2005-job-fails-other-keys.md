# H2005: a job on a busy key failed other keys' requests

## How it showed

An outside test of the core renamed a leaderboard that was being written. Of 690 requests for other
keys of its shard, 599 got `TRYAGAIN`.

## The cause

The writes that wait for a job, or for a long lock, used up the room that the whole shard shares, at the
gateway and at the leader. The gateway also took the leader for full, and then for silent.

## The fix

A gateway has a quarter more room for requests that share no key with one that has waited for 0.4 s. A
leader answers the repeat of a request that waits for its keys, and such requests then pass the refusals
for a full or silent leader too. That answer needs a finalized upgrade. The leader keeps room for brief
waits, such as a trade's, beside the backlog. Refusing the writes at the leader alone
[did not help](../jobs.md#writes-that-wait-for-a-job-can-crowd-out-other-keys).

## The test

`writes_that_wait_for_a_job_fail_no_other_key`. The outside test had none of 862 refused.

## The cost

A shard with such a backlog can take a quarter more memory at each gateway, and at its leader.
