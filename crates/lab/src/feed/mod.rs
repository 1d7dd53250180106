//! A consumer of the change feed, as a user would write one: it runs `onetrip feed` and keeps a
//! [`Copy`].
//!
//! It knows only what `docs/feed.md` says, and shares no code with the server.

mod copy;
mod store;
mod stream;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
pub use copy::{Change, Copy, Held, Value};
pub use store::read_store;

use crate::cluster::{Cluster, Node};
use crate::process;

/// What one consumer runs `onetrip feed` with.
#[derive(Clone)]
pub struct Consumer {
    /// Where it keeps the last cursor that the program has printed.
    pub cursor: PathBuf,
    /// What it starts from, until it has a cursor.
    pub backup: Option<PathBuf>,
}

/// A running `onetrip feed`, whose lines go to a `T`.
pub struct Running<T> {
    child: Child,
    lines: JoinHandle<Result<T>>,
    complaints: JoinHandle<String>,
}

impl Consumer {
    /// Starts the program, which tries `nodes` in turn. A thread hands each change to `take`.
    pub fn start<T: Send + 'static>(
        &self,
        cluster: &Cluster,
        nodes: &[Node],
        follows: bool,
        mut state: T,
        take: fn(&mut T, &[u8]) -> Result<()>,
    ) -> Result<Running<T>> {
        let addresses: Vec<_> = nodes.iter().map(|node| &*node.resp).collect();
        let mut command = Command::new(process::binary("onetrip")?);
        command.args(["feed", "--at", &addresses.join(",")]);
        match (fs::read_to_string(&self.cursor), &self.backup) {
            (Ok(cursor), _) => command.args(["--from", &cursor]),
            (Err(_), Some(backup)) => command.arg("--backup").arg(backup),
            (Err(_), None) => command.args(["--from", "now"]),
        };
        command.args(follows.then_some("--follow")).envs(cluster.login.variables());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = process::spawn_tied(command)?;
        let (stdout, mut stderr) =
            child.stdout.take().zip(child.stderr.take()).expect("both are piped");
        let cursor_path = self.cursor.clone();
        let lines = thread::spawn(move || {
            let (mut stdout, mut line) = (BufReader::with_capacity(1 << 20, stdout), Vec::new());
            // A program that is killed may leave half a line.
            while stdout.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
                if line.starts_with(br#"{"cursor":"#) {
                    let line: serde_json::Value = serde_json::from_slice(&line)?;
                    fs::write(&cursor_path, line["cursor"].as_str().context("no cursor")?)?;
                } else {
                    take(&mut state, &line)?;
                }
                line.clear();
            }
            Ok(state)
        });
        let complaints = thread::spawn(move || {
            let mut text = String::new();
            _ = stderr.read_to_string(&mut text);
            text
        });
        Ok(Running { child, lines, complaints })
    }

    /// Adds to `copy` all that has been committed.
    pub fn catch_up(&self, cluster: &Cluster, nodes: &[Node], copy: Copy) -> Result<Copy> {
        self.start(cluster, nodes, false, copy, Copy::take_line)?.finish()
    }
}

impl<T> Running<T> {
    /// Waits for it to end, which it must do without an error.
    pub fn finish(self) -> Result<T> {
        self.end(false)
    }

    /// Ends it with SIGTERM.
    pub fn stop(mut self) -> Result<T> {
        process::signal(&mut self.child, libc::SIGTERM);
        self.end(true)
    }

    /// Ends it with SIGKILL.
    pub fn kill(mut self) -> Result<T> {
        process::signal(&mut self.child, libc::SIGKILL);
        self.end(true)
    }

    fn end(mut self, was_signalled: bool) -> Result<T> {
        let status = self.child.wait()?;
        let state =
            self.lines.join().expect("reading does not panic").context("the feed is wrong")?;
        let complaints = self.complaints.join().expect("reading does not panic");
        let last = complaints.lines().last().unwrap_or_default();
        ensure!(
            status.success() || was_signalled && status.code().is_none(),
            "the feed ended with {status}: {last}"
        );
        Ok(state)
    }
}
