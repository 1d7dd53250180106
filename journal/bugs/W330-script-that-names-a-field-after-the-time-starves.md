# W330: a script that names a field after the time never ran beside others that asked it

**How it showed.** A script across shards adds an entry, named after the time, to a large hash or
sorted set in another shard. Between its tries, another script asks the time and changes one of its
keys. It was tried until it was refused as too large, or timed out.

**Cause.** Only the fields that one try missed travel in the next, so the time must be the same in
both. Since [W5](W5-time-goes-backwards-between-scripts.md), it is no less than the time told on the
script's keys, and that had moved on in each try.

**Fix.** Once such a script has been overtaken, its time is rounded up to a power of two of
milliseconds, which grows with the delay to at most 1,024. Tries that follow one another then mostly
agree. A try that does not run leaves no time behind.

**Test.** `a_script_that_names_a_field_after_the_time_ends_though_every_try_is_overtaken` and
`scripts_that_round_up_one_anothers_times_do_not_run_away`, in `crates/commands/tests/times.rs`.

**Cost.** After such a script, `TIME` on its keys can be up to 1,024 ms ahead of the date, and stands
still until the date has caught up. If each try takes most of a second and each is overtaken, the
script times out.

## The review

Eight scripts on a large sorted set were run with tries of 3 to 1,024 ms. All ended unless they were
overtaken. Overtaken, they ended if a try took 450 ms or less. One that removes the members which
are due failed from 700 ms on, and four others from 950 ms on. They were refused after nine tries
for needing too much data, which was not true, and told the caller that a repeat was useless.

A request that asks the time now has as many tries as one that lacks fields of a hash, which is
1,000. So only the gateway's timeout ends such slow tries, as it does for any transaction whose keys
others keep busy: with `TRYAGAIN`, or with an unknown outcome if a decision is under way. The test
is `a_script_whose_slow_tries_are_overtaken_is_not_refused_as_too_large`. The cost is that a script
which asks the time, and really can never have what it needs, takes its locks until then.

Two scripts that follow one another can be told the same rounded time, and so name the same field.
The guide now says so.
