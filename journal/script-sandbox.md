# Scripts in WebAssembly, and commands that panic

## The problem
A review sent scripts that stopped the cluster. Witnesses keep a request and each new leader replays
it, so whatever kills or hangs one leader does the same to the next, after restarts too.

| The script | What it did | Why our checks missed it | Its test in `commands/tests/sandbox.rs` |
|---|---|---|---|
| Runs out of steps and memory together while Lua's table of strings grows | We raised an error from inside a half-done resize, and Lua called `exit(1)` | Each limit was tested alone | `running_out_of_steps_and_memory_together_is_an_error`; before, the test's process exited with status 1 |
| Gives a `gmatch` iterator to `gsub` | Ran for minutes, since we priced `gmatch` when it was made and not when it was called | The tests listed the holes that we had thought of, as the prices did | `work_within_one_instruction_or_library_call_is_metered`; before, it was still running after 20 s |
| `s < s`, `tonumber` or `math.max` on long strings | Ran for seconds | The same | The same |

This was the third round of such holes ([costly-requests.md](costly-requests.md)), so we stopped
pricing Lua by hand.

## Options
- **More prices.** Each round had found more, and the `exit` came from the pricing itself.
- **Luau.** In the review's prototype four of 48 hostile scripts ran for over 10 s, and its tables'
  order varied between runs.
- **Unchanged Lua 5.1 in WebAssembly, with fuel** (built). The engine counts every instruction, and
  a crash is a trap.

## Choices within that
- **`cjson`, `cmsgpack`, `struct`, `bit` and the conversion of replies run in the guest**, in C, so
  they need no prices. The host charges only for `redis.call`, SHA-1, new memory, unwinding and
  reading the reply.
- **The guest is checked in, and compiled to machine code by `build.rs`.** Building needs no
  WebAssembly compiler, and a node carries no code generator. A new executor's first script,
  compiled and run, takes 0.14 ms. `guest/build --check` shows that the file matches its sources.
  Changing the guest or the engine's version can change counts of steps, as changing a limit does.
- **All 128 KiB of the guest's memory are set before each call.** Resetting only what Lua's
  allocator had handed out would be faster, but a bug in Lua could then read or leave bytes
  elsewhere, and a replay could differ. For the same reason an instance whose memory has grown is
  thrown away. A script that allocates more than about 36 KiB therefore pays for a new instance.
- **The guest's stack overflows first.** The depth at which the machine's stack overflows depends on
  the processor and the build. The deepest script that we could write needs between 384 KiB and 1
  MiB of it, and the engine allows 1.5 MiB.
- **A step is 64 units of fuel.** With 32, an empty loop could turn only 1.9 million times, against
  5 million before; now 3.9 million.
- **Time is still limited too**, on the leader only, because fuel does not see cache misses. A
  thread ticks every 4 ms, and a running script then looks at its stopwatch. With a limit of 100 ms
  the fuzzer found requests of 107 ms, so the limit became 70 ms, and later 50. New pages are
  touched one by one before the guest gets them, since one copy into 32 MiB of them cannot be
  interrupted.

## The cost
A purchase, by `cargo run --release --example execution_cost`, in twelve alternating runs on a busy
machine:

| Microseconds | Best | Median |
|---|---|---|
| Before | 2.75 | 4.2 |
| Now | 5.0 | 7.5 |

We had expected about the old cost, from a prototype that reset less memory and had no real commands
behind it. In a profile, copying and clearing memory and the guest's own code were the two large new
parts. Link-time optimisation of the guest gained nothing that we could measure.

## Panics
The release profile used to abort on any panic, so that a node with a broken invariant cannot limp
on. Running commands in another process would have kept that, at the price of a round trip for each
cell. Instead the profile unwinds, and a hook aborts the process, before anything unwinds, unless
the thread is inside a command. A command only returns effects, so nothing needs repair but the
interpreter, which is dropped. A panic in the store while a command reads still aborts: it is that
node's own, and a replay elsewhere would not repeat it. The simulator and the fuzzer still fail on a
command's panic. The three tests in `commands/src/panics/tests.rs` plant a bug, and all fail without
the containment.

Expiring a key is as pure as a command, so it is contained too. Its panic fails the requests on that
key, and the sweep passes the key by.

## The fuzzer
`cargo run --release --example fuzz -- FIRST_SEED SEEDS SECONDS` generates commands, scripts, blocks
and transactions' decisions. It runs each on a new executor and on a used one, as a first try and as
a replay, and compares replies and effects. Given seconds, it also times each request. At first
nearly all its time went to scripts that spent their whole budget (73 seeds in 30 s), so five
scripts in six now use small numbers (456 seeds).
