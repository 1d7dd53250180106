//! `onetrip restore`. It reads the file twice: to check all of it, and then to write it.

use std::fs::File;
use std::io::BufReader;
use std::mem;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use onetrip_commands::restore::{self, Plan, Survey};
use onetrip_protocol::ids::ShardId;
use serde::de::DeserializeOwned;

use super::connection::{Connection, Target};
use super::progress::{Notice, bytes_bar};
use crate::backup::file::Reader;
use crate::backup::{Begun, Request};
use crate::shards::chunks::{self, Chunk};

/// A chunk ends with the cell that takes it past this. If that makes its request long, it goes in
/// parts.
const CHUNK_BYTES: usize = 256 << 10;
const REQUEST_BYTES: usize = 2 << 20;
const REQUESTS_AT_ONCE: usize = 8;
const KEEP_TRYING: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A file written by `onetrip backup`
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// Only checks the file, and needs no cluster
    #[arg(long)]
    check: bool,
}

pub fn run(Args { target, from, check }: Args) -> Result<()> {
    let (plan, checksum) = survey(&from).with_context(|| {
        format!("nothing was changed, because {} cannot be restored", from.display())
    })?;
    let contents = format!(
        "{} keys; {} transactions were under way",
        HumanCount(plan.keys),
        plan.transactions
    );
    if check {
        println!("{} is whole, and holds {contents}", from.display());
        return Ok(());
    }

    let finish = |id| keep_trying::<()>(&target, &Request::FinishRestore { id, file: checksum });
    let mut notice = Notice::default();
    let outcome = loop {
        match target.connect()?.backup(&Request::BeginRestore { file: checksum })? {
            Begun::NotYet => notice.show(&anyhow!("deleted keys are still being cleared away")),
            Begun::Write { restore, shards } => {
                let send = |requests| send_at_once(&target, restore, requests);
                let written = write(&from, &plan, checksum, Wave::new(shards, &send));
                break written.and_then(|()| finish(restore));
            }
            Begun::Finish { restore } => break finish(restore),
        }
        std::thread::sleep(RETRY_AFTER);
    };
    outcome.context("the restore broke off, and users are kept out until you run it again")?;
    println!("restored {contents}");
    Ok(())
}

fn write(from: &Path, plan: &Plan, checksum: u64, mut wave: Wave) -> Result<()> {
    let again = read_file(from, "restoring", |cells| {
        for (name, value) in cells {
            plan.copy(name, value, |name, value| wave.add(name, value));
            wave.send_if_full()?;
        }
        Ok(())
    })?;
    ensure!(
        again == checksum,
        "the file changed while it was being read; start the cluster from empty data folders first"
    );
    for (name, value) in &plan.settled_cells {
        wave.add(name, value);
        wave.send_if_full()?;
    }
    wave.send()
}

/// Checks the whole file. Returns what to write, and the file's checksum.
pub(super) fn survey(path: &Path) -> Result<(Plan, u64)> {
    const NOT_VALID: &str = "it holds a cell that is not valid";
    let mut survey = Survey::default();
    let checksum = read_file(path, "checking", |cells| {
        cells.iter().try_for_each(|&(name, value)| survey.note(name, value)).context(NOT_VALID)
    })?;
    Ok((survey.settle().context(NOT_VALID)?, checksum))
}

/// Returns the file's checksum.
pub(super) fn read_file(
    path: &Path,
    doing: &str,
    mut visit: impl FnMut(&[chunks::NamedValue]) -> Result<()>,
) -> Result<u64> {
    let file = File::open(path)?;
    let bar = bytes_bar(file.metadata()?.len(), doing);
    let (mut reader, _) = Reader::new(BufReader::new(file))?;
    while let Some(chunk) = reader.next_chunk()? {
        visit(&chunks::parse(&chunk)?)?;
        bar.set_position(reader.offset());
    }
    bar.finish_and_clear();
    Ok(reader.checksum())
}

/// Cells that are written together. The new cluster may have another number of shards.
struct Wave<'a> {
    send_requests: &'a dyn Fn(Vec<Chunks>) -> Result<()>,
    by_shard: Vec<Vec<Chunk>>,
    bytes: usize,
}

/// What one request holds.
type Chunks = Vec<(ShardId, Bytes)>;

impl Wave<'_> {
    fn new(shards: u16, send_requests: &dyn Fn(Vec<Chunks>) -> Result<()>) -> Wave<'_> {
        Wave { send_requests, by_shard: (0..shards).map(|_| Vec::new()).collect(), bytes: 0 }
    }

    fn add(&mut self, name: &[u8], value: &[u8]) {
        let shard = restore::shard_of(name, self.by_shard.len() as u16).expect("the survey saw it");
        let chunks = &mut self.by_shard[usize::from(shard)];
        if chunks.last().is_none_or(|chunk| chunk.bytes.len() >= CHUNK_BYTES) {
            chunks.push(Chunk::default());
        }
        chunks.last_mut().expect("one is open").push(name, value);
        self.bytes += name.len() + value.len();
    }

    /// A wave's requests go all at once, and too many would crowd each other out of one shard.
    fn send_if_full(&mut self) -> Result<()> {
        if self.bytes >= REQUESTS_AT_ONCE * REQUEST_BYTES { self.send() } else { Ok(()) }
    }

    fn send(&mut self) -> Result<()> {
        self.bytes = 0;
        (self.send_requests)(pack(&mut self.by_shard))
    }
}

fn send_at_once(target: &Target, id: u64, requests: Vec<Chunks>) -> Result<()> {
    std::thread::scope(|scope| {
        let send = |chunks| {
            scope.spawn(move || keep_trying::<()>(target, &Request::Restore { id, chunks }))
        };
        let senders: Vec<_> = requests.into_iter().map(send).collect();
        senders.into_iter().try_for_each(|sender| sender.join().expect("sending does not panic"))
    })
}

/// Empties the chunks into requests.
fn pack(by_shard: &mut [Vec<Chunk>]) -> Vec<Chunks> {
    let mut requests: Vec<Vec<_>> = Vec::new();
    let mut room = 0;
    for (shard, chunks) in (0..).zip(by_shard) {
        for chunk in mem::take(chunks) {
            if chunk.bytes.len() > room {
                requests.push(Vec::new());
                room = REQUEST_BYTES;
            }
            room = room.saturating_sub(chunk.bytes.len());
            requests.last_mut().expect("one is open").push((shard, chunk.bytes.into()));
        }
    }
    requests
}

/// Rides out elections and restarts. The requests of a restore may all be repeated.
fn keep_trying<T: DeserializeOwned>(target: &Target, request: &Request) -> Result<T> {
    let started = Instant::now();
    loop {
        match target.connect().and_then(|mut connection: Connection| connection.backup(request)) {
            Err(_) if started.elapsed() < KEEP_TRYING => std::thread::sleep(RETRY_AFTER),
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use onetrip_commands::{Key, header_cell};

    use super::*;
    use crate::backup::file::{Summary, Writer};

    #[test]
    fn the_cells_of_a_large_locked_key_are_restored_in_bounded_waves() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        let summary = Summary { cluster: 1, shards: 1, taken_ms: 0, indexes: vec![1] };
        Writer::new(File::create(&path).unwrap(), &summary).unwrap().finish().unwrap();
        let (mut plan, checksum) = survey(&path).unwrap();
        let (header, value) = (header_cell(&Key::user(b"items")), Bytes::from(vec![7; 100_000]));
        let field =
            |field: u16| ([&header[..], &[1], &field.to_be_bytes()].concat(), value.clone());
        plan.settled_cells.extend((0..600).map(field));

        let waves = RefCell::new(Vec::new());
        let note = |requests: Vec<Chunks>| {
            let cells = requests.iter().flatten().map(|(_, it)| chunks::parse(it).unwrap().len());
            waves.borrow_mut().push((requests.len(), cells.sum::<usize>()));
            Ok(())
        };
        write(&path, &plan, checksum, Wave::new(4, &note)).unwrap();
        let waves = waves.into_inner();
        assert!(waves.iter().all(|&(requests, _)| requests < 2 * REQUESTS_AT_ONCE), "{waves:?}");
        assert_eq!(waves.iter().map(|&(_, cells)| cells).sum::<usize>(), 600);
    }
}
