# A WATCH or a script that builds a key joins no batch

Open. It costs time, and never an answer that is wrong.

On five regions, one connection in eu pipelined 60 pairs of `WATCH {g}N` and `MSET {g}N 1 {hN} 1`.
About 55 of the 120 commands got `TRYAGAIN` after 10 s. Release 0.1.0 answered them all within 1.5
s, since it kept no order between different keys. Twenty pairs of a trade and a script that builds a
key took 8.2 s, and sixty timed out.

A plain command that waits behind a transaction usually runs in the next attempt's batch. A WATCH is
no program that a decision can run, and a decision cannot add a key. So each goes to its shard alone
once the transaction before it is done, and the next transaction waits for its answer.

The fix is to let a decision run a WATCH, and to let a job learn its built keys from a decision as
it learns the fields that it lacked.

The test is `scripts_that_build_keys_between_trades`, in `crates/sim/tests/mixed_pipelines.rs`.
