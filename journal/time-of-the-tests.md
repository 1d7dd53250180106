# The time that `./test` takes

`./test` took 2,081 s in CI, on 32 cores, and should take under 1,500 s. A clean run was too costly
to repeat, so we applied cargo's rule for link-time optimisation (LTO) to its unit graph for each
command, and counted the units that no earlier command had built.

| Command | What it built |
|---|---|
| `build --workspace --all-targets` | 90 programs with LTO. 56 of them belong to `sim`, `protocol` and `commands`. |
| The plain `build` after it | Nothing. We had wrongly suspected a second link of the server. |
| `test --test cluster`, for the S3 test | Five libraries again, and two links. The step took 316 s on a shared machine. |
| `run --example fuzz` | Ten libraries again, and one link. The step took 136 s there. |

Whether a library is compiled to bitcode alone, or to machine code too, depends on which other crates
are in the build. So a narrower command recompiles libraries even where their features are the same.

| Option | Why not, or why |
|---|---|
| A profile without LTO for all tests | It builds RocksDB twice, and no cluster test would run the real server. |
| Have `.cargo/rustc` drop LTO for test programs | Their libraries hold only bitcode, which cannot be linked without it. |
| Move `model` out of the release build too | Its dependencies turn on a feature of `ahash`, so the server would differ from a plain build's. |
| **Move only `sim`, `protocol` and `commands` to a profile without LTO** | Built. 34 links are left, and the server's units are those of a plain build. The simulator's tests and the fuzzer read no wall clock for their verdicts, so they now run while the server is linked. |

The S3 step now names the same packages as the other tests, and builds nothing. Clippy runs beside
the other linters. The four client packages wait out their repeats side by side.

The counts are from the unit graph. We did not time these changes one by one.

## Before the release of 0.6.0

`./test` had grown to between 33 and 35 minutes, of which the build takes about 13. We had no idle machine, so the times here are
from a crowded one, and the whole was not timed again.

| Change | What it takes off the steps that run one after another |
|---|---|
| The clients' libraries are installed once, during the build. The linters, the packages' tests and the examples each did that. | Three installations, and the callers' builds. It also makes fewer requests that could fail. |
| Clippy runs during the build, in a folder of its own. `DOCS_RS` spares it RocksDB's C++. | All of its time, unless the simulators end later. |
| The chart's test runs beside the examples. | 26 s |

We left these poles alone, since shortening them would crowd tests that read the clock.

| Pole | Why it is long |
|---|---|
| The cluster tests | They use 3,800 s of processor time, so 32 cores are busy for much of their run. |
| The storage's `faults` | Its stories run one after another, six seeds at a time, since they share a panic hook. It uses 140 s of processor time. |
| The packages' table and `check.py` | They took 200 and 160 s side by side, so neither gains much alone. |
