//! `onetrip feed`.
//!
//! The cursor is saved only after the changes before it have been [delivered](Output::deliver). So
//! however the program ends, the next run skips nothing. It repeats something only if this one was
//! killed outright, or its reader went away.

mod contents;
mod output;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use self::output::Output;
use super::backup::folder_of;
use super::choosing::for_up_to;
use super::connection::{Connection, Target};
use crate::feed::{Cursor, GAP, beyond_the_log};

/// How long the node may wait for changes, and so about how long a signal takes to be noticed.
const BLOCK_MS: &str = "200";
/// Each save is synced, so a busy feed's cursor is saved no more often.
const SAVE_EVERY: Duration = Duration::from_millis(200);
/// Without `--follow`, it gives up after getting nowhere for this long.
const KEEP_TRYING: Duration = Duration::from_secs(30);
/// The exit code that says that the cursor is of no more use.
const EXIT_GAP: u8 = 3;
const UNDELIVERED: &str = "cannot write the changes";

static IS_TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where the place in the feed is kept. If there is no such file, the feed starts from now
    #[arg(long, value_name = "FILE")]
    cursor: PathBuf,
    /// Waits for more changes, instead of stopping at what was committed when it began
    #[arg(long)]
    follow: bool,
    /// With no cursor file yet: prints this backup's keys as changes, and goes on from where it was
    /// taken
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// With no cursor file yet: takes only the Ith of N shares of the shards, such as 2/8
    #[arg(long, value_name = "I/N", value_parser = parse_part)]
    part: Option<(usize, usize)>,
}

fn parse_part(text: &str) -> Result<(usize, usize)> {
    let (part, parts) = text.split_once('/').context("expected a fraction such as 2/8")?;
    let (part, parts) = (part.parse()?, parts.parse()?);
    ensure!((1..=parts).contains(&part), "the shares are numbered from 1 to {parts}");
    Ok((part, parts))
}

pub fn run(args: Args) -> Result<u8> {
    match print(&args) {
        Err(error) if error.root_cause().to_string().starts_with(GAP) => {
            eprintln!("onetrip: {error:#}");
            Ok(EXIT_GAP)
        }
        outcome => outcome.map(|()| 0),
    }
}

fn print(args: &Args) -> Result<()> {
    let draft = draft_of(&args.cursor);
    ensure!(
        contents::summary(&draft).is_err(),
        "{} is a backup, and saving the cursor would replace it. Rename one of them",
        draft.display()
    );
    // A mistyped address is an error at once, unless the feed is to outlast outages anyway.
    if !args.follow {
        args.target.ask(|_| Ok(()))?;
    }
    let mut out = Output::new(io::stdout().as_fd().try_clone_to_owned()?.into())?;
    let share = |cursor: Cursor| match args.part {
        Some((part, parts)) => cursor.split(parts).map(|mut all| all.swap_remove(part - 1)),
        None => Ok(cursor),
    };
    let mut cursor = match (load(&args.cursor)?, &args.backup) {
        (Some(cursor), _) => cursor,
        (None, Some(backup)) => {
            let cursor = share(contents::cursor_of(backup)?)?;
            // A backup that cannot be gone on from is refused before any of it is printed.
            args.ask(|connection| connection.read_feed(&cursor, &["COUNT", "1"]))?;
            contents::print(backup, &cursor, &mut out)?;
            out.finish().context(UNDELIVERED)?;
            save(&args.cursor, &cursor)?;
            cursor
        }
        (None, None) => {
            let cursor = share(args.ask(Connection::feed_now)?)?;
            save(&args.cursor, &cursor)?;
            if !args.follow {
                return Ok(());
            }
            cursor
        }
    };
    let end = if args.follow { None } else { Some(args.ask(Connection::feed_now)?) };
    // In one history, the log never ends before a place that it has reached.
    if let Some((shard, _)) = end.as_ref().and_then(|end| {
        cursor.shards().find(|&(shard, index)| {
            end.cluster == cursor.cluster && end.index(shard).is_some_and(|fence| fence <= index)
        })
    }) {
        bail!(beyond_the_log(shard));
    }
    stop_on_signals();
    let outcome = print_from(args, &mut cursor, end, &args.cursor, &mut out);
    let saved = out.finish().context(UNDELIVERED).and_then(|()| save(&args.cursor, &cursor));
    outcome.and(saved)
}

/// Invariant: `cursor` is just behind the last change that was written to `out`.
fn print_from(
    args: &Args,
    cursor: &mut Cursor,
    end: Option<Cursor>,
    path: &Path,
    out: &mut Output,
) -> Result<()> {
    let until = end.as_ref().map(Cursor::to_string);
    let mut options = vec!["BLOCK", BLOCK_MS];
    options.extend(until.iter().flat_map(|until| ["UNTIL", until]));
    let (mut saved, mut saved_at, mut moved_at) = (cursor.clone(), Instant::now(), Instant::now());
    // Where the last page with changes began, if the reader may still be at work on that.
    let mut in_hand = None;
    while !IS_TOLD_TO_STOP.load(Relaxed) {
        let (next, lines) = match args.ask(|connection| connection.read_feed(cursor, &options)) {
            Err(_) if IS_TOLD_TO_STOP.load(Relaxed) => break,
            page => page?,
        };
        out.write_lines(&lines).context(UNDELIVERED)?;
        if !lines.is_empty() && out.has_reader() {
            in_hand = Some(cursor.clone());
        }
        if std::mem::replace(cursor, next) != *cursor {
            moved_at = Instant::now();
        }
        if let Some(end) = &end {
            if cursor.has_reached(end) {
                return Ok(());
            }
            ensure!(
                moved_at.elapsed() < KEEP_TRYING,
                "the nearest replicas are far behind; try another region"
            );
        }
        if saved != *cursor && saved_at.elapsed() >= SAVE_EVERY {
            // A reader that has taken this page has come back from the one before.
            out.deliver().context(UNDELIVERED)?;
            let passed = in_hand.as_ref().unwrap_or(cursor);
            if saved != *passed {
                save(path, passed)?;
                (saved, saved_at) = (passed.clone(), Instant::now());
            }
        }
    }
    ensure!(end.is_none(), "stopped by a signal; run it again for the rest");
    Ok(())
}

impl Args {
    /// Rides out elections and restarts.
    fn ask<T>(&self, request: impl FnMut(&mut Connection) -> Result<T>) -> Result<T> {
        let is_early = for_up_to(KEEP_TRYING);
        let may_go_on = || (self.follow || is_early()) && !IS_TOLD_TO_STOP.load(Relaxed);
        self.target.keep_asking(may_go_on, request)
    }
}

fn load(path: &Path) -> Result<Option<Cursor>> {
    let cursor = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        text => text.map_err(Into::into).and_then(|text| Cursor::parse(&text)),
    };
    cursor.map(Some).with_context(|| format!("cannot go on from {}", path.display()))
}

fn draft_of(cursor: &Path) -> PathBuf {
    cursor.with_added_extension("partial")
}

/// Replaces the file in one step, so that it always holds a whole cursor.
fn save(path: &Path, cursor: &Cursor) -> Result<()> {
    let partial = draft_of(path);
    let write = || {
        let mut file = File::create(&partial)?;
        file.write_all(format!("{cursor}\n").as_bytes())?;
        file.sync_data()?;
        fs::rename(&partial, path)?;
        // An older cursor that came back after a power loss would only repeat changes, but none
        // would skip them. And whoever made the file may not have synced its name.
        File::open(folder_of(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The first SIGINT or SIGTERM lets the page under way be finished. A second ends the program at
/// once.
fn stop_on_signals() {
    extern "C" fn note(signal: libc::c_int) {
        IS_TOLD_TO_STOP.store(true, Relaxed);
        // SAFETY: `signal` may be called in a handler.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: the handler only stores to an atomic and restores the default.
        unsafe { libc::signal(signal, note as extern "C" fn(libc::c_int) as libc::sighandler_t) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saving_a_cursor_syncs_its_name_though_the_file_was_there_before() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("cursor");
        fs::write(&path, "").unwrap();
        let cursor = Cursor::new(1, vec![crate::feed::Place { index: 1, history: 1 }]);
        let synced = crate::syncs::made_by(|| save(&path, &cursor).unwrap());
        assert_eq!(synced, [dir.path().canonicalize().unwrap()]);
    }
}
