//! The settings on which `build.rs`, which compiles the guest, and the engine that runs it must
//! agree.

pub fn config() -> wasmtime::Config {
    let mut config = wasmtime::Config::new();
    config.consume_fuel(true).epoch_interruption(true);
    config.wasm_relaxed_simd(false).wasm_simd(false);
    // Lua's errors are traps, so they must be cheap.
    config.wasm_backtrace_max_frames(None);
    // We fill the memory ourselves before each run.
    config.memory_init_cow(false);
    // The guest overflows its own stack well before it takes this much. Rust gives a thread 2 MiB.
    config.max_wasm_stack(1536 << 10);
    config
}
