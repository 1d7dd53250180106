//! The `onetrip` program.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    onetrip_commands::abort_on_panic_outside_commands();
    onetrip::cli::Cli::parse().run()
}
