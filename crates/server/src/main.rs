use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: onetrip::Recycler = onetrip::Recycler;

fn main() -> ExitCode {
    onetrip::cli::Cli::parse().run()
}
