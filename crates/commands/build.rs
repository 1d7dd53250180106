//! Builds Lua 5.1 from its unchanged sources, with `src/lua/hops.h` put before each of them.

fn main() {
    println!("cargo:rerun-if-changed=src/lua/hops.h");
    // `lua_src` takes no flags of ours, but its compiler driver adds these.
    let flags = format!("{} -include hops.h", std::env::var("CFLAGS").unwrap_or_default());
    // SAFETY: there is no other thread yet.
    unsafe {
        std::env::set_var("CFLAGS", flags);
        std::env::set_var("CPATH", std::env::current_dir().expect("the crate's folder").join("src/lua"));
    }
    lua_src::Build::new().build(lua_src::Lua51).print_cargo_metadata();
}
