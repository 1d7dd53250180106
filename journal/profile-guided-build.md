# A build guided by a profile

**A guided build took 18% less processor time for a write**, 121.4 against 147.3 µs at 70,000 writes
a second. Latency did not change. The release build is still a plain one, since a guided one needs
[a profile and its upkeep](#a-profile-kept-in-the-repository).

## The problem

[The new data path](new-data-path.md) has a flat profile, and its threads
[wake to cold caches](pacing-once.md#wrong-guesses). No single function is worth tuning, but a compiler
that knows the hot paths can inline and lay out all of them at once.

## What it gained

We built 290d274b's code both ways, and trained on 12 seconds each at 20,000 and 40,000 writes a
second. Then each server ran `scripts/bench-in-ram 70000 12` three times, in turn, with the plain one
first and with the same lab. The machine was a fresh virtual one with 32 AMD EPYC cores. A cell has
the three runs in order, and none was left out. Latencies are over the floor, in the worst region.

| | Plain | Guided |
|---|---|---|
| Servers' processor time for a write, in µs | 146.1, 152.6, 147.3 | 124.3, 121.4, 116.2 |
| p50, in ms | 5.8, 4.6, 4.6 | 5.2, 4.9, 4.6 |
| p99 in the median second, in ms | 9.6, 8.0, 7.7 | 8.6, 8.2, 7.5 |
| p99 over the run, in ms | 19.9, 8.2, 8.0 | 9.0, 8.4, 7.7 |
| Writes a second | 70,025; 69,815; 70,174 | 70,133; 70,083; 70,099 |
| Requests refused | 0, 0, 0 | 0, 0, 0 |
| Wrong answers | 0, 0, 0 | 0, 0, 0 |
| Writes on the fast path, in % | 98.87, 98.88, 98.89 | 98.90, 98.86, 98.88 |
| Bytes between regions for a write | 2,528; 2,531; 2,530 | 2,524; 2,530; 2,528 |
| Bytes to disk for a write | 7,163; 6,538; 8,892 | 8,976; 8,648; 8,606 |
| Processor time of the whole machine, in s | 453, 464, 450 | 403, 409, 388 |
| Time that its cores waited for the host's, in s | 41.8, 26.3, 1.4 | 29.0, 3.8, 0.3 |

The ranges of processor time lie far apart. The host withheld less from the guided runs, but the
gain was no smaller in the last pair, from which it withheld almost nothing. The median of bytes to
disk is higher for the guided build, though within the plain one's range. We did not look into that.

The training and the test had the same workload, so this is the best case. No other was timed.

The profile takes 3.2 MB after gzip. The compiler warned of no function that was missing from it or
had changed. The plain build took 561 s, beside an instrumented one of 423 s. Training took 77 s,
and the guided build 265 s more.

## The attempt that failed

The plan was three alternate runs each of a plain and a guided build of 290d274b's code, at
`scripts/bench-in-ram 70000 12`, on a fresh machine with 32 cores. The plain and the instrumented
build ran side by side, and failed after 289 and 293 seconds. None of the six runs had a program.

Only the end of the instrumented build's log was kept, which shows a panic in a build script. The
cause was almost surely that I had not installed libclang, which RocksDB's bindings need, though
[baseline](baseline.md) says to.

## What the steps must allow for

- rustc 1.95 has LLVM 22.1.2. conda-forge's `llvm-tools=22` gave an `llvm-profdata` of that version.
- The server ends by `_exit`, which writes no counters. Patching `exit_now`, as I did, may not be
  enough, because the lab kills a node one second after SIGTERM. Below, they are written at the signal.
- A change of `RUSTFLAGS` builds RocksDB again, and replaces the processor features in
  `.cargo/config.toml`. A wrapper around rustc does neither.
- A profile finds functions by their symbols, and Cargo hashes its settings into those. So the wrapper,
  and not Cargo, turns off link-time optimisation for training.
- Both servers must run with the same lab, or the load generator changes too.

## The steps

The measured builds took these steps, but with the plain one in a checkout of its own. Use a checkout
that you can throw away.

```bash
source scripts/install.sh && need_build_tools
export P=$PWD/pgo && mkdir "$P"
micromamba create -y -p "$P/llvm" -c conda-forge llvm-tools=22
cargo build --release --target-dir "$P/plain"

cat >"$P/wrapper" <<'END'
#!/bin/bash
[[ " $* " == *" opt-level=3 "* ]] || exec "$@"
[[ -e $P/profile ]] && exec "$@" -Cprofile-use="$P/profile" -Cllvm-args=-pgo-warn-missing-function
args=()
for arg; do
  case $arg in
    lto | lto=fat | linker-plugin-lto) arg=lto=off ;;
    extra-filename=*) echo "${arg#*=}" >>"$P/units" ;;
  esac
  args+=("$arg")
done
exec "${args[@]}" -Cprofile-generate="$P/raw"
END
chmod +x "$P/wrapper"
build() { RUSTC_WRAPPER=$P/wrapper cargo build --release --workspace --bin onetrip; }

write='unsafe extern "C" { safe fn __llvm_profile_write_file() -> i32; } __llvm_profile_write_file();'
sed -i "/^pub async fn hand_off/a $write" crates/server/src/serve/shutdown.rs
build
cp "$P/plain/release/onetrip-lab" target/release/
for rate in 20000 40000; do LLVM_PROFILE_FILE=$P/raw/%p.profraw scripts/bench-in-ram $rate 12; done
"$P/llvm/bin/llvm-profdata" merge -o "$P/profile" "$P/raw"

git checkout crates/server/src/serve/shutdown.rs
for unit in $(<"$P/units"); do rm -f target/release/deps/*"$unit"{,.*}; done
build
for run in 1 2 3; do
  ONETRIP_BIN=$P/plain/release scripts/bench-in-ram 70000 12
  scripts/bench-in-ram 70000 12
done
```

## A profile kept in the repository

None of this was tried. For a plain `cargo build --release` to use one, it would take these things.

- **The flag.** `-Cprofile-use` would join the flags in `.cargo/config.toml`. Cargo runs rustc in a
  dependency's own folder and expands no paths in flags, so a relative path fails there. A wrapper
  named by `build.rustc-wrapper` can supply the whole path, but is displaced by a user's own, such as
  sccache.
- **Training again for each release.** Symbols change with the compiler, the target, and a crate's
  version, features and dependencies. A function whose branches changed loses its counts too. So the
  toolchain would be pinned, and training would follow the last change of version.
- **A check.** A stale profile still gives a right program, and loses the gain silently. A release
  would count the warnings of missing functions.
- **Wider training.** Code that never ran is optimised for size. Reads, trades, TLS, recovery and
  rebuilds would need to be in the training, or be timed afterwards.

The kernel and the libraries in C and C++, such as RocksDB, gain nothing from rustc's profile.

## Does a full leader hand shards to a third region?

[pacing-once](pacing-once.md#where-the-tail-comes-from) supposes so. In the six runs above, we read
every node's metrics and log each second, and **no shard went to a third region**. Each run had 16
handoffs, all from us-east to us-west in the first three seconds of load. Both nodes then called
themselves full for several seconds. No node called itself slow.
That was at 70,000 writes a second, and the dips were seen at 100,000, where we have no count. What
follows is from reading the code.

**Being full does not by itself do that.** Outside the code that sets it, `Load::Full` differs from
`Load::Busy` in two places. In `placement/costs.rs` it keeps a node from *taking* another's shards,
and never counts against the incumbent. In `node/load.rs` it widens the margin before queues make a
node slow, from 30 to 75 ms. So a node that is full less readily would be slow *more* readily.

By `placement/spreading.rs`, a shard is assigned to a third region when its usual leader is down,
slow, catching up or cut off from a peer, or when measured round trips make that region look free.
A node first stays slow for ten seconds, which fits the two dips about as well. Fullness may still
choose *where* a slow node's shards go, since the other leading node refuses them while it is full.

To tell these apart, read `onetrip_node_slow`, `onetrip_node_load` and `onetrip_shard_serving` from
every node each second, and count the lines with `handing off` in their logs.
