# A build guided by a profile

**A guided build took 18% less processor time for a write**, 121.4 against 147.3 µs at 70,000 writes
a second. Latency did not change. Since 0.4.0 the release build uses
[a profile that is kept in the repository](#a-profile-kept-in-the-repository).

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

A plain `cargo build --release` must use it, from any path, and never fail or warn for its age.

| How to give rustc the profile | |
|---|---|
| `rustflags` | Cargo runs rustc in a dependency's own folder and expands no paths, so a relative one fails there. It would also build RocksDB again. |
| `build.rustc-wrapper` | It displaces a user's own wrapper, or is displaced by it. |
| `build.rustc-workspace-wrapper` | It leaves out the dependencies, and Cargo hashes its whole path into the build. |
| **`build.rustc`** | A script stands in for the compiler, beneath any wrapper. Cargo goes by the version that it prints, so nothing is built again. |

- **Symbols.** Cargo hashes a crate's version, features and dependencies into every symbol, so one
  new dependency would silently void the whole profile. The script puts the crate's name in place of
  that hash. Only another compiler or processor now changes them all.
- **Counters.** They lie in a mapped file, so no source is patched, and a killed node counts too.
  That mode cannot count values, such as the targets of indirect calls. The guided build must be
  told so too, or it warns of a thousand functions.
- **Size.** Functions that ran fewer than 200 times are left out, which kept 5,681 of 46,802. That
  is 2.2 MB, and 0.5 after gzip. Code that training missed is then compiled as usual, and not for
  size.
- **Old target folders.** Cargo cannot see that dependencies were built before the script existed.
  So `lto = "fat"` became `lto = true`, which means the same and is built anew.
- **A mistake.** The first training left no counters. The nodes inherit a variable from the lab that
  tells LLVM's runtime that their folder exists already.

### What the kept profile gains

Both builds were a plain `cargo build --release` of f460aeb1, and ran
`scripts/bench-in-ram 100000 24` in turn on an idle machine with 32 AMD EPYC cores. The profile was a
stale one, trained on 0.3.0's code with the whole mix of `scripts/train-profile`, in another folder
and on an Intel processor. The build gave no warning. Each server ran with its own lab.

| | Plain | Guided |
|---|---|---|
| Servers' processor time for a write, in µs | 152.3, 153.7, 149.7 | 129.8, 125.3, 119.7 |
| Of that, shard threads | 75, 76, 74 | 60, 58, 53 |
| Network threads | 53, 53, 52 | 47, 46, 44 |
| The store | 17, 16, 16 | 16, 15, 15 |
| p50 over the floor, in ms | 5.7, 5.7, 5.3 | 5.2, 4.8, 4.6 |
| p99 over the floor, in ms | 16.7, 12.4, 10.8 | 10.0, 9.5, 8.8 |
| Requests refused; wrong answers | none | none |
| Memory of the five nodes, in GB | 16.7, 16.2, 16.6 | 16.9, 16.8, 17.0 |

So the wider training, the smaller profile and its age left the gain at 18%. No other workload was
timed both ways. After the work on the shard threads, that profile matched functions with only 43% of
its counts, so it was trained again. The new one has not been timed.

## Does a full leader hand shards to a third region?

The cause was [found later](bad-seconds.md), and was another.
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
