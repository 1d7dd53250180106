//! Compiles `guest/lua.wasm` to machine code, so that a node neither carries a compiler nor waits
//! for one.

use std::path::PathBuf;
use std::{env, fs};

#[path = "src/lua/config.rs"]
mod config;

fn main() -> wasmtime::Result<()> {
    println!("cargo:rerun-if-changed=guest/lua.wasm");
    let mut config = config::config();
    // Naming the target keeps out instructions that only the building machine may have.
    config.target(&env::var("TARGET")?)?;
    // Processors differ in the bits of the NaNs that they produce, and a script can print the sign.
    config.cranelift_nan_canonicalization(true);
    let code = wasmtime::Engine::new(&config)?.precompile_module(&fs::read("guest/lua.wasm")?)?;
    Ok(fs::write(PathBuf::from(env::var("OUT_DIR")?).join("lua.cwasm"), code)?)
}
