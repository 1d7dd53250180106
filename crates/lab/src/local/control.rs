//! The supervisor's control socket: one line of JSON each way on each connection.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Fault;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Answered with lines that say what was done.
    Fault(Fault),
    /// Answered with the proxies' totals.
    LinkStats,
}

/// Calls `open` with a path to the socket that is short enough to bind, however long `dir` is.
pub(super) fn with_socket<T>(dir: &Path, open: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    open(format!("/proc/self/fd/{}/control.sock", dir.as_raw_fd()).into())
}

pub(super) fn ask<T: DeserializeOwned>(dir: &Path, request: &Request) -> Result<T> {
    let mut socket = with_socket(dir, UnixStream::connect).with_context(|| {
        format!("no lab runs in {0}; start one with `onetrip-lab up --dir {0}`", dir.display())
    })?;
    writeln!(socket, "{}", serde_json::to_string(request)?)?;
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line)?;
    let answer: Result<T, String> =
        serde_json::from_str(&line).context("the lab stopped before it answered")?;
    answer.map_err(|error| anyhow!(error))
}

/// Applies `fault` to the lab that runs in `dir`, and returns a description of what was done.
pub fn apply(dir: &Path, fault: Fault) -> Result<String> {
    ask(dir, &Request::Fault(fault))
}
