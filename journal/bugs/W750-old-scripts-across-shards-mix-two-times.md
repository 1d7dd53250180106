# W750: an old script across shards went by two times

## How it showed

In a review of the fix of [D745](D745-a-frozen-machine-ends-times-to-live-early.md), with scripts
across shards that were 5 s old and named fields of large hashes after a time.

- One that gave a key the time that `PTTL` had answered moved its deadline 3.3 s later.
- One that asked `TIME` and then gave a key 100 s found another deadline than the sum of the two.
- One that named a field after the deadline that it had just given ended in `UNKNOWN`.

## The cause

Such a script is run by the time at which it was sent, so that each try needs the same fields. But
since that fix its times to live counted from 2 s before the date, which is another in each try.

## The fix

If it is over 2 s old, it is run by the last multiple of 2 s before the date. `TIME`, `PTTL` and its
times to live all go by that. A time to live that was put off now counts as a use of the date, so
that a script which asks no time is run in this way too (`transaction/trial.rs`).

## The test

The three tests `an_old_script_that_…` in `crates/sim/tests/expiry/tries.rs` fail without the fix.

## The cost

The tries of such a script must now fall within one of those spans of 2 s, or it times out. Other
requests over 2 s old that give a time to live run once more in each try that lacks a field.

## The review

On real nodes, 792 requests waited 3.5 s behind stopped peers, some with a crash to follow. They were
pipelines, blocks and scripts, on one shard and across shards, with `GT`, `LT` and `ONCE`. No time to
live exceeded what was set, and `TIME` neither went back nor ran ahead. The feed gave the same
deadlines, and so did a restored backup of the last 198. The Rust client's 33 slow writes held too.

In the simulator, scripts that needed up to 32 links of a chain still got through, at most 1.3 s later
than without D745's rule. One that named fields after `PTTL` was told up to 1.5 s more than the key had
been given. Without that rule it was told 60 s more, by a gateway that was as far behind. What remains is
[W756](W756-a-steady-time-stretches-a-ttl.md).
