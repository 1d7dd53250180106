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
still until the date has caught up. If each try takes a second or more and each is overtaken, the
script still fails, and changes nothing.
