//! The supervisor's control socket: one line of JSON each way on each connection.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Fault;
use super::supervisor::Supervisor;
use crate::proxy::LinkStats;

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    /// Answered with lines that say what was done.
    Fault(Fault),
    /// Answered with the proxies' totals.
    LinkStats,
}

/// Calls `open` with a path to the socket that is short enough to bind, however long `dir` is.
fn with_socket<T>(dir: &Path, open: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let dir = File::open(dir)?;
    open(format!("/proc/self/fd/{}/control.sock", dir.as_raw_fd()).into())
}

fn ask<T: DeserializeOwned>(dir: &Path, request: &Request) -> Result<T> {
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

/// The totals of all delay proxies of the lab that runs in `dir`.
pub fn link_stats(dir: &Path) -> Result<LinkStats> {
    ask(dir, &Request::LinkStats)
}

/// Answers requests from now on, each on a thread of its own.
pub(super) fn listen(supervisor: Arc<Supervisor>) -> Result<()> {
    let listener = with_socket(&supervisor.dir, |path| {
        _ = std::fs::remove_file(&path);
        UnixListener::bind(path)
    })
    .context("cannot open the control socket")?;
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let supervisor = supervisor.clone();
            std::thread::spawn(move || answer(&supervisor, socket));
        }
    });
    Ok(())
}

fn answer(supervisor: &Supervisor, mut socket: UnixStream) -> Result<()> {
    let mut line = String::new();
    BufReader::new(&socket).read_line(&mut line)?;
    let answer = match serde_json::from_str(&line)? {
        Request::Fault(fault) => supervisor.apply(&fault).map(serde_json::Value::from),
        Request::LinkStats => {
            supervisor.link_stats().and_then(|stats| Ok(serde_json::to_value(stats)?))
        }
    };
    Ok(writeln!(
        socket,
        "{}",
        serde_json::to_string(&answer.map_err(|error| format!("{error:#}")))?
    )?)
}
