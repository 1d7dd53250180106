//! `onetrip feed`.
//!
//! The changes go out in *batches*. The cursor behind a batch is saved only once that has been
//! [delivered](Output::deliver), or else is printed as its last line. So however the program ends,
//! the next run skips nothing. It repeats something only if this one was killed outright, or its
//! output failed.

mod contents;
mod output;

use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use onetrip_storage::durable;

use self::output::Output;
use super::choosing::for_up_to;
use super::connection::{Connection, Target};
use super::signals::{is_told_to_stop, stop_on_signals};
use crate::feed::{Cursor, GAP, beyond_the_log};

/// How long the node may wait for changes, and so about how long a signal takes to be noticed.
const BLOCK_MS: &str = "200";
/// Each batch costs a few syncs or a process, so a busy feed ends one no more often.
const BATCH_EVERY: Duration = Duration::from_millis(200);
/// Without `--follow`, it gives up after getting nowhere for this long.
const KEEP_TRYING: Duration = Duration::from_secs(30);
/// The exit code that says that the cursor is of no more use.
const EXIT_GAP: u8 = 3;
const UNDELIVERED: &str = "cannot write the changes";
const NO_PIPE: &str = "--cursor cannot tell when the reader of a pipe is done with a change. Give \
                       that reader to --exec, write to a file, or use --from and keep the cursor \
                       that is printed after each batch";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("start").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Where the place in the feed is kept. If there is no such file, the feed starts from now. The
    /// output must be a file or a terminal, or go to --exec
    #[arg(long, value_name = "FILE", group = "start")]
    cursor: Option<PathBuf>,
    /// Runs this shell command for each batch of changes, with those as its input. The cursor
    /// passes them once it has exited with 0
    #[arg(long, value_name = "COMMAND", requires = "cursor")]
    exec: Option<String>,
    /// Goes on from this cursor, or from `now`, and saves nothing. Each batch ends with a line that
    /// holds the cursor behind it
    #[arg(long, value_name = "CURSOR", group = "start", conflicts_with_all = ["cursor", "backup"])]
    from: Option<String>,
    /// Waits for more changes, instead of stopping at what was committed when it began
    #[arg(long)]
    follow: bool,
    /// With no cursor yet: prints this backup's keys as changes, and goes on from where it was
    /// taken
    #[arg(long, value_name = "FILE", group = "start")]
    backup: Option<PathBuf>,
    /// Takes only the Ith of N shares of the shards, such as 2/8. A cursor must be for all shards,
    /// or for just that share
    #[arg(long, value_name = "I/N", value_parser = parse_part)]
    part: Option<(usize, usize)>,
    /// Prints only the changes of keys that match this pattern, which is written as for SCAN
    #[arg(long = "match", value_name = "PATTERN", value_parser = NonEmptyStringValueParser::new())]
    pattern: Option<String>,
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
    let mut out = match &args.exec {
        // A variable that is not set gives this. The shell would succeed, and the changes be lost.
        Some(command) if command.trim().is_empty() => bail!("--exec needs a command"),
        Some(command) => Output::to_command(command),
        None => Output::to_file(io::stdout().as_fd().try_clone_to_owned()?.into())?,
    };
    let start = match (&args.cursor, args.from.as_deref()) {
        (Some(path), _) => load(path)?,
        (None, None | Some("now")) => None,
        (None, Some(text)) => Some(Cursor::parse(text.as_bytes()).context("cannot use --from")?),
    };
    // A run that only takes its first cursor prints nothing, and a backup can be printed again.
    let cannot_save = args.cursor.is_some() && out.is_pipe();
    ensure!(!cannot_save || start.is_none() && (args.backup.is_some() || !args.follow), NO_PIPE);
    // A mistyped address is an error at once, unless the feed is to outlast outages anyway.
    if !args.follow {
        args.target.ask(|_| Ok(()))?;
    }
    let share = |cursor: Cursor| share_of(&cursor, args.part.unwrap_or((1, 1)));
    let mut cursor = match (start, &args.backup) {
        (Some(cursor), _) => match args.part {
            Some(part) => narrow(&cursor, &args.ask(all_shards)?, part)?,
            None => cursor,
        },
        (None, Some(backup)) => {
            let (backup, cursor) = contents::open(backup)?;
            let cursor = share(cursor)?;
            // A backup that cannot be gone on from is refused before any of it is printed.
            args.ask(|connection| connection.read_feed(&cursor, &args.options(["COUNT", "1"])))?;
            contents::print(&backup, &cursor, args.pattern.as_deref(), &mut out)?;
            ensure!(!cannot_save, "{NO_PIPE}. The backup's keys end at {cursor}");
            args.end_batch(&mut out, &cursor)?;
            cursor
        }
        (None, None) => {
            let cursor = share(args.ask(Connection::feed_now)?)?;
            args.end_batch(&mut out, &cursor)?;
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
    let outcome = print_from(args, &mut cursor, end, &mut out);
    outcome.and(args.end_batch(&mut out, &cursor))
}

fn share_of(cursor: &Cursor, (part, parts): (usize, usize)) -> Result<Cursor> {
    Ok(cursor.split(parts)?.swap_remove(part - 1))
}

/// A cursor with all the cluster's shards. Unlike `FEED NOW`, it needs none of them to serve.
fn all_shards(node: &mut Connection) -> Result<Cursor> {
    let status = node.status()?;
    let places = vec![crate::feed::Place { index: 0, history: 0 }; status.shards.len()];
    Ok(Cursor::new(u64::from_str_radix(&status.cluster, 16)?, places))
}

/// The share of a cursor that was given. `whole` is any cursor that has all the cluster's shards.
fn narrow(given: &Cursor, whole: &Cursor, (part, parts): (usize, usize)) -> Result<Cursor> {
    // The first read says that it is foreign.
    if given.cluster != whole.cluster {
        return Ok(given.clone());
    }
    let share = given.narrowed_to(&share_of(whole, (part, parts))?);
    share.filter(|share| share == given || given.narrowed_to(whole).is_some()).with_context(|| {
        format!("the cursor is for another share than {part}/{parts}; to go on, leave out --part")
    })
}

/// Invariant: `cursor` is just behind the last change that was written to `out`.
fn print_from(
    args: &Args,
    cursor: &mut Cursor,
    end: Option<Cursor>,
    out: &mut Output,
) -> Result<()> {
    let until = end.as_ref().map(Cursor::to_string);
    let mut options = args.options(["BLOCK", BLOCK_MS]);
    options.extend(until.iter().flat_map(|until| ["UNTIL", until]));
    let (mut saved, mut saved_at, mut moved_at) = (cursor.clone(), Instant::now(), Instant::now());
    while !is_told_to_stop() {
        let (next, lines) = match args.ask(|connection| connection.read_feed(cursor, &options)) {
            Err(_) if is_told_to_stop() => break,
            page => page?,
        };
        out.write_lines(&lines).context(UNDELIVERED)?;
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
        if saved != *cursor && saved_at.elapsed() >= BATCH_EVERY {
            args.end_batch(out, cursor)?;
            (saved, saved_at) = (cursor.clone(), Instant::now());
        }
    }
    ensure!(end.is_none(), "stopped by a signal; run it again for the rest");
    Ok(())
}

impl Args {
    /// Those of a `FEED READ`.
    fn options<'a>(&'a self, first: [&'a str; 2]) -> Vec<&'a str> {
        first.into_iter().chain(self.pattern.iter().flat_map(|it| ["MATCH", it])).collect()
    }

    /// Rides out elections and restarts.
    fn ask<T>(&self, request: impl FnMut(&mut Connection) -> Result<T>) -> Result<T> {
        let is_early = for_up_to(KEEP_TRYING);
        let may_go_on = || (self.follow || is_early()) && !is_told_to_stop();
        self.target.keep_asking(may_go_on, request)
    }

    /// Has the next run go on from `cursor`, which is just behind all that was written to `out`.
    fn end_batch(&self, out: &mut Output, cursor: &Cursor) -> Result<()> {
        let Some(path) = &self.cursor else {
            let line = format!("{}\n", serde_json::json!({ "cursor": cursor.to_string() }));
            return out.write_lines(line.as_bytes()).context(UNDELIVERED);
        };
        out.deliver().context(UNDELIVERED)?;
        save(path, cursor)
    }
}

fn load(path: &Path) -> Result<Option<Cursor>> {
    ensure!(path != Path::new("-"), "--cursor needs a file; to have cursors printed, use --from");
    let cursor = match onetrip_transport::read_text_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        text => text.map_err(Into::into).and_then(|text| Cursor::parse(text.as_bytes())),
    };
    cursor.map(Some).with_context(|| format!("cannot go on from {}", path.display()))
}

fn save(path: &Path, cursor: &Cursor) -> Result<()> {
    durable::replace_operators_file(path, format!("{cursor}\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_given_cursor_is_split_or_is_the_share_or_is_refused() {
        let places = |index| vec![crate::feed::Place { index, history: 1 }; 8];
        let (given, now) = (Cursor::new(1, places(5)), Cursor::new(1, places(9)));
        let second = narrow(&given, &now, (2, 2)).unwrap();
        assert!(second.shards().eq((4..8).map(|shard| (shard, 5))));
        assert_eq!(narrow(&second, &now, (2, 2)).unwrap(), second);
        for other in [(1, 2), (3, 4), (1, 1)] {
            assert!(narrow(&second, &now, other).is_err(), "{other:?}");
        }
    }

    #[test]
    fn saving_a_cursor_touches_no_other_file() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("orders.new"), "mine").unwrap();
        let cursor = Cursor::new(1, vec![crate::feed::Place { index: 1, history: 1 }]);
        save(&dir.path().join("orders"), &cursor).unwrap();
        assert_eq!(std::fs::read(dir.path().join("orders.new")).unwrap(), b"mine");
        assert_eq!(dir.path().read_dir().unwrap().count(), 2);
    }

    #[test]
    fn saving_a_cursor_syncs_its_name_though_the_file_was_there_before() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("cursor");
        std::fs::write(&path, "").unwrap();
        let cursor = Cursor::new(1, vec![crate::feed::Place { index: 1, history: 1 }]);
        let synced = crate::syncs::made_by(|| save(&path, &cursor).unwrap());
        assert_eq!(synced.last(), Some(&dir.path().canonicalize().unwrap()));
    }
}
