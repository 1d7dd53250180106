//! `onetrip password`, and how every command reads a new password.

use std::io::{self, IsTerminal};

use anyhow::{Context, ensure};
use onetrip_transport::{PasswordHash, read_text};

/// A request before a login may have 4 KiB. This leaves room for the rest of a `HELLO`.
const MOST_PASSWORD_BYTES: usize = 3584;

/// Prints the `password_hash` of a user.
pub fn run() -> anyhow::Result<()> {
    println!("{}", String::from(hash_of_input()?));
    Ok(())
}

/// Hashes the password on standard input. It is never a flag, since anyone on the machine can read
/// those.
pub fn hash_of_input() -> anyhow::Result<PasswordHash> {
    let text = match io::stdin() {
        typed if typed.is_terminal() => {
            eprint!("password (shown as you type): ");
            typed.lines().next().unwrap_or(Ok(String::new()))
        }
        file => read_text(file),
    };
    let text = text.context("cannot read the password on standard input")?;
    let password = first_line(&text);
    ensure!(!password.is_empty(), "give the password on standard input, as with `< FILE`");
    ensure!(PasswordHash::is_password(password.as_bytes()), "a password may not contain a NUL");
    ensure!(
        password.len() <= MOST_PASSWORD_BYTES,
        "a password may have {MOST_PASSWORD_BYTES} bytes at most, and this has {}",
        password.len()
    );
    Ok(PasswordHash::of(password.as_bytes()))
}

/// The password in a password file's text.
pub fn first_line(text: &str) -> &str {
    text.lines().next().unwrap_or_default().trim_end_matches('\r')
}
