# S515: a read-only user left a witness record that never went

## How it showed

A read-only user began 10,000 sessions that were dated in the future, and then gave only the
witnesses a read in one more. The record was still there after 20 s, and nothing would have ended it
in that term. Batches of records are deleted in order, so every later one would have stayed on the
disk.

## The cause

The leader refused the orphan, by the bound of
[S15](S15-sessions-dated-in-the-future-are-never-forgotten.md), and only the log can free a record.

## The fix

An orphan that would grow the state too much has its session closed, which frees its records. That
adds the session to the state, so a witness takes no record of an unknown session once the shard has
8,192 sessions, or it holds records of 1,024.

## The test

`an_orphan_that_may_not_run_has_its_session_closed` and
`a_crowded_witness_admits_only_sessions_that_the_shard_knows`.

## The cost

In a shard with that many sessions, a session's first writes take the ordered path. Each record
costs a few more comparisons.

## The review

Closing a session is safe only behind the barrier. The scenarios `refused_orphan_ends_its_session`
and `refused_orphan_waits_for_the_barrier`, and the break `OrphansBeforeBarrier`, now show that. A
simulator whose leaders closed the sessions of two in three of all orphans broke no promise in
12,000 schedules. A record can still stay during a flood: see
[S651](S651-one-record-keeps-all-later-ones-on-the-disk.md).
