//! Builds the library that the lab preloads into its nodes. See `src/local/disk.rs`.

use std::env;
use std::path::Path;
use std::process::Command;

const SOURCE: &str = "src/local/disk.c";

fn main() {
    println!("cargo:rerun-if-changed={SOURCE}");
    let library = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("disk.so");
    let mut compiler = Command::new(env::var_os("CC").unwrap_or("cc".into()));
    compiler
        .args(["-O2", "-Wall", "-U_FORTIFY_SOURCE", "-shared", "-fPIC", SOURCE, "-ldl", "-o"])
        .arg(library);
    assert!(
        compiler.status().expect("a C compiler is installed").success(),
        "{SOURCE} does not compile"
    );
}
