# How keys are stored, and how scripts are kept pure

## The problem

A write may cost 150 µs of CPU over all five regions. A cell written costs about 7 µs on each
replica, so 35 µs in all, and a cell read about 3 µs on the leader
([store-tuning.md](store-tuning.md)). So the number of cells written is what counts.

## Cells

Each key has a header cell, and each hash field has its own, so that buying an item does not rewrite
the inventory. The plain version of that has the hash's length and the last writer's version (for
WATCH) in the header, so every HSET writes two cells. We worked out the first column by hand and did
not build it. The second is measured.

| | Plain header | Ours | To execute |
|---|---|---|---|
| wallet INCRBY | 1 | 1.00 | 0.56 µs |
| session SET with a TTL | 1, or 3 with an exact expiry index | 1.00 | 0.49 µs |
| inventory HSET of an old field | 2 | 1.00 | 0.57 µs |
| purchase script | 3 | 2.03 | 3.85 µs |

`cargo run --release -p onetrip-commands --example execution_cost`, on a busy machine, with the
cells in a map. The reference mix comes to 1.36 cells a write instead of 1.89.

- **Keys have no version.** WATCH is a write that leaves a mark on the key, and any change wipes it
  off. An absent key gets a header for ten minutes, so a key that was created and deleted again is
  noticed too. The price is a log entry for each WATCH, and that a read-only user can't use it.
- **Small hashes have no length.** One addition in 32 is noted in the header. After about 500, the
  fields are counted, and a hash with more than 256 keeps an exact count from then on. That is
  needed because DEL removes all fields in one step, so a hash must have a bound. The price is that
  HLEN walks a small hash, and HDEL looks for one remaining field.
- **The expiry index may be early.** It has a cell at or before each key's time, so extending a
  session writes none. The sweep files the key again when it gets there.

## Scripts

This is the first design. [script-sandbox.md](script-sandbox.md) keeps its images, and replaces its
heap and its prices.

A script may be run again by a new leader, and must then give the same reply, even if that is "over
the limit". In a shared Lua state, memory use depends on which strings happen to be interned, the
order of a table on when garbage was collected, and `pairs` over table keys on addresses. We
considered read-only globals with a small limit, and a rerun in a fresh state for whatever went over
it. That leaves the addresses.

Instead the interpreter lives in one bump-allocated heap at a 4 GiB boundary, and each run begins by
copying back the image taken when the script was compiled. All three causes go at once, and globals
need no guarding. The copy is part of the 3.85 µs. The price is `unsafe` code against Lua's C API,
and that the 64 MiB limit counts garbage too.

Work is counted in steps, because time would differ on replay. What counting instructions missed:

- Library calls. Lua's pattern matcher can't be interrupted, so a counted copy of its search runs
  first.
- One instruction can copy a whole string, so long strings make every instruction dearer.
- **Strings that collide.** A test that should have taken a second took 237 s. Lua 5.1 hashes only
  32 bytes of a string, so `long .. i` made one chain of tens of thousands. Strings with one hash
  now count as one long string, and the test takes 4 s.

A plain endless loop is stopped after 16 ms. The two worst scripts in `tests/sandbox.rs` took 625
and 985 ms, which is longer than an election timeout, so we doubled both their prices (489 and 569
ms, on a busier machine). Steps only approximate time, and prices alone were not enough: see
[costly-requests.md](costly-requests.md).
