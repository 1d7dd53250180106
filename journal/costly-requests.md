# Requests that are short to send and costly to run

A worker's turn is bounded by the bytes that it takes in, and a script by its steps. Neither bounds
time. On five regions, one connection sent each of these while another incremented a key of the same
shard for 6 s (single runs, on a busy machine):

| The bad client sends | Before: the other's slowest write, and elections | Now |
|---|---|---|
| 300 pipelined `while true do end` | `UNKNOWN` after 10 s; 42 | 0.17 s; none |
| 3 loops over a table with 9,000 colliding keys | `UNKNOWN` after 10 s; 60 (with a limit in time on long scripts only) | 0.29 s; none |
| 200 pipelined GETs of 1 MB | 0.85 s; none in two runs, 4 in one | 0.35 s; none |

Each endless loop was stopped after 18 ms, but they ran back to back, and then every new leader
replayed them.

## Options
- **Better prices.** We had raised them twice. Reading Lua's source gave three more holes at once:
  colliding number keys, `...` with thousands of values, and compiling a long chain of `or`. The
  list has no end.
- **A limit in time for every script.** A replay on a slower machine could then contradict an
  acknowledged reply.
- **Two sizes** (built). A script is first tried with 25,000 steps and 10 ms. If that is not enough
  it waits its turn, runs with 100 ms of processor time, and never takes the fast path. Recovery
  replays with 25,000 steps and no clock, and skips what needs more, since that cannot have
  completed. So time decides which path a write takes, and never what a replay answers.

The first version did not time the first try. The colliding table then held the thread there, within
its steps, which is the second row.

Long reads were dropped beyond 32 MB a turn, and their logged copies ran regardless. Both now wait,
at 256 MB/s a shard. A queue of one connection's requests would still have shut the gateway's window
on the others, so a connection that has three quarters of it is refused alone.

## Keys that collide
The counting described here has since given way to [script-sandbox.md](script-sandbox.md).

That left one hole: a Lua instruction can't be interrupted, and the one that grows a table takes the
square of the number of its colliding keys. Reproducing it showed that colliding *strings* need no
instruction at all. Milliseconds in `cargo test --release -p onetrip-commands --test collisions --
--nocapture`, single runs on a busy machine:

| | Before, and it succeeded | Now, until it is stopped |
|---|---|---|
| 32,769 numbers that meet only when their table doubles | 1,612 | 48 |
| 100,000 arguments, of 8,000 colliding strings | 1,468 | 89 |
| The same in JSON | 1,388 | 71 |
| 8,000 colliding fields in a command's reply | 114 | 87 |
| 8,000 colliding names in the source | 870 | 24 |

- **A seeded hash.** A replay needs the same seed, a script can learn it from the order of `pairs`,
  and that order would no longer be Redis's. Not built.
- **Guessing from the allocator.** We already tallied new strings there. It sees neither lookups nor
  the table that is growing.
- **A timer's signal.** It would jump over Rust frames, and a replay has no clock. Not built.
- **Counting every hop along a chain** (built). A header that is put before Lua's unchanged sources
  redefines the three macros that all its chain walks use. Two hops are a step, and the walk that
  overdraws raises at once. The tally is gone. A purchase takes 4.05 to 4.15 µs, from 3.90 to 5.02
  (`--example execution_cost`, three runs each).

The simulator now makes a quarter of its scripts long. The break `LongScriptIsFast` is caught by
`long_script_is_never_fast`, but by none of the first 100 random schedules.
