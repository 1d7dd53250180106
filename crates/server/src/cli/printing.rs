//! `println!` and `eprintln!` for the subcommands, in place of those that panic.
//!
//! A reader that has seen enough, such as `head`, must not end a command halfway through its work.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::sync::OnceLock;

macro_rules! println {
    ($($text:tt)*) => {
        $crate::cli::printing::print(format_args!("{}\n", format_args!($($text)*)))
    };
}

macro_rules! eprintln {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($text)*);
    }};
}

/// Why some output was lost that somebody wanted.
static FAILURE: OnceLock<io::Error> = OnceLock::new();

pub fn print(text: Arguments) {
    if let Err(error) = io::stdout().write_fmt(text)
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        _ = FAILURE.set(error);
    }
}

/// Fails if something could not be printed, as to a full disk.
pub fn check() -> anyhow::Result<()> {
    FAILURE.get().map_or(Ok(()), |error| anyhow::bail!("cannot write the output: {error}"))
}
