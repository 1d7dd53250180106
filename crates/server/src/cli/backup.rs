//! `onetrip backup`.

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;
use onetrip_commands::restore::{FIRST_CELL, GATE_CELL, GateState};
use onetrip_protocol::ids::ShardId;
use onetrip_storage::durable::{folder_of, sync_dir};

use super::choosing::as_passing;
use super::connection::Target;
use super::progress::bytes_bar;
use crate::backup::file::{Summary, Writer};
use crate::backup::{Plan, Request};
use crate::feed::Cursor;
use crate::shards::{BACKUP_LEASE, Page, ReadPage, chunks};

const SHARDS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The file to write. It must not exist yet. With `-`, the backup goes to standard output
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Also writes the cursor from which `onetrip feed` gives the changes that the backup lacks,
    /// to another file that must not exist yet
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
}

pub fn run(Args { target, to, cursor: cursor_path }: Args) -> Result<()> {
    let stdout = Path::new("-");
    ensure!(
        cursor_path.as_deref() != Some(stdout),
        "--cursor needs a file; the cursor is printed anyway"
    );
    for path in [Some(&to).filter(|to| *to != stdout), cursor_path.as_ref()].into_iter().flatten() {
        ensure!(
            path.symlink_metadata().is_err(),
            "{} exists already; nothing was changed. Choose another name",
            path.display()
        );
    }
    if let Some(path) = &cursor_path {
        ensure!(
            full_name(path)? != full_name(&to)?,
            "--to and --cursor name the same file; nothing was changed"
        );
    }
    let cursor = if to == stdout { take_to_stdout(&target) } else { take_to_file(&target, &to) }?;
    let Some(path) = cursor_path else { return Ok(()) };
    // It replaces nothing, whatever has taken the name meanwhile. A torn cursor fails its checksum.
    let write = || {
        let mut file = File::create_new(&path)?;
        writeln!(file, "{cursor}")?;
        file.sync_data()?;
        sync_dir(folder_of(&path))
    };
    write().with_context(|| format!("the backup is whole, but cannot write {}", path.display()))
}

fn take_to_file(target: &Target, to: &Path) -> Result<Cursor> {
    // Under another name until it is whole, so that half a backup is never taken for one.
    let partial = to.with_added_extension("partial");
    let file = File::options().write(true).create_new(true).mode(0o600).open(&partial);
    let file = file.with_context(|| {
        format!("cannot create {}; if an interrupted backup left it, delete it", partial.display())
    })?;
    let outcome = take(target, file).inspect_err(|_| drop(fs::remove_file(&partial)));
    let cursor = outcome.context("no backup was made")?;
    fs::rename(&partial, to)?;
    sync_dir(folder_of(to))?;
    println!("backed up {} to {}", HumanBytes(to.metadata()?.len()), to.display());
    println!("the change feed goes on from {cursor}");
    Ok(cursor)
}

/// Half a backup lacks its last record, so no restore takes it.
fn take_to_stdout(target: &Target) -> Result<Cursor> {
    ensure!(
        !io::stdout().is_terminal(),
        "a backup is not text; send the output to a file or a pipe"
    );
    let cursor = take(target, io::stdout().as_fd().try_clone_to_owned()?.into());
    let cursor = cursor.context("the output is not a whole backup")?;
    eprintln!("the change feed goes on from {cursor}");
    Ok(cursor)
}

/// Of a file that need not exist.
fn full_name(path: &Path) -> Result<PathBuf> {
    let folder = folder_of(path).canonicalize();
    let folder = folder.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(folder.join(path.file_name().unwrap_or_default()))
}

/// Returns the backup's place in the feed.
fn take(target: &Target, file: File) -> Result<Cursor> {
    // A node that is cut off meanwhile says that it cannot mark the shards, and another may.
    let plan: Plan = target.ask(|node| node.backup(&Request::Begin).map_err(as_passing))?;
    let outcome = copy(target, &plan, file);
    // If this fails, the nodes free the backup when its lease runs out.
    let _ = target.ask(|node| node.backup::<()>(&Request::Drop { backup: plan.backup }));
    outcome.map(|()| Cursor::new(plan.cluster, plan.markers))
}

fn copy(target: &Target, plan: &Plan, file: File) -> Result<()> {
    let taken_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let shards = plan.sources.len() as u16;
    let (indexes, histories) = plan.markers.iter().map(|it| (it.index, it.history)).unzip();
    let (cluster, config) = (plan.cluster, plan.config.clone());
    let summary = Summary { cluster, shards, taken_ms, indexes, histories, config };
    let mut writer = Writer::new(BufWriter::new(file), &summary)?;
    let bar = bytes_bar(plan.approximate_bytes, "backing up");
    let next_shard = &AtomicUsize::new(0);
    std::thread::scope(|scope| {
        let (send, chunks) = mpsc::sync_channel(SHARDS_AT_ONCE);
        for send in vec![send; SHARDS_AT_ONCE] {
            scope.spawn(move || {
                read_shards(target, plan, next_shard, &send).map_err(|error| send.send(Err(error)))
            });
        }
        let mut renewed = Instant::now();
        loop {
            match chunks.recv_timeout(BACKUP_LEASE / 8) {
                Ok(chunk) => {
                    let chunk = chunk?;
                    writer.add(&chunk).context("cannot write the file")?;
                    bar.inc(chunk.len() as u64);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return anyhow::Ok(()),
            }
            if renewed.elapsed() >= BACKUP_LEASE / 8 {
                target.ask(|node| node.backup::<()>(&Request::Renew { backup: plan.backup }))?;
                renewed = Instant::now();
            }
        }
    })?;
    let file = writer.finish()?.into_inner()?;
    if file.metadata()?.is_file() {
        file.sync_all()?;
    }
    bar.finish_and_clear();
    Ok(())
}

fn read_shards(
    target: &Target,
    plan: &Plan,
    next_shard: &AtomicUsize,
    send: &SyncSender<Result<Bytes>>,
) -> Result<()> {
    loop {
        let shard = next_shard.fetch_add(1, Ordering::Relaxed);
        let Some(&source) = plan.sources.get(shard) else { return Ok(()) };
        let mut next = Some(Bytes::from_static(FIRST_CELL));
        while let Some(from) = next {
            let page = ReadPage { backup: plan.backup, shard: shard as ShardId, from };
            let request = Request::Read { from: source, page };
            let page: Page = target.ask(|node| node.backup(&request))?;
            ensure!(
                !chunks::parse(&page.cells)?.iter().any(is_half_restored),
                "this cluster holds only a part of a backup that is being restored"
            );
            next = page.next;
            send.send(Ok(page.cells)).ok().context("the backup has failed")?;
        }
    }
}

fn is_half_restored(&(name, value): &chunks::NamedValue) -> bool {
    name == GATE_CELL && GateState::decode(value).is_none_or(GateState::is_incomplete)
}
