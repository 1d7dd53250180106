//! `onetrip restore`. It reads the file twice: to check all of it, and then to write it.

use std::fs::File;
use std::io::BufReader;
use std::mem;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use onetrip_commands::restore::{self, Plan, Survey};
use onetrip_protocol::ids::ShardId;
use serde::de::DeserializeOwned;

use super::connection::{Connection, Target};
use super::progress::bytes_bar;
use crate::backup::Request;
use crate::backup::file::Reader;
use crate::shards::chunks::{self, Chunk};

/// A chunk ends with the cell that takes it past this. If that makes its request long, it goes in
/// parts.
const CHUNK_BYTES: usize = 256 << 10;
const REQUEST_BYTES: usize = 2 << 20;
const REQUESTS_AT_ONCE: usize = 8;
const KEEP_TRYING: Duration = Duration::from_secs(120);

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

    let (mut connection, id) = (target.connect()?, rand::random());
    let shards = connection.backup(&Request::BeginRestore { id })?;
    let write = || {
        let mut wave = Wave::new(&target, id, shards);
        let again = read_file(&from, "restoring", |cells| {
            for (name, value) in cells {
                plan.copy(name, value, |name, value| wave.add(name, value));
            }
            if wave.bytes >= REQUESTS_AT_ONCE * REQUEST_BYTES { wave.send() } else { Ok(()) }
        })?;
        ensure!(again == checksum, "the file changed while it was being read");
        plan.settled_cells.iter().for_each(|(name, value)| wave.add(name, value));
        wave.send()?;
        keep_trying::<()>(&target, &Request::FinishRestore { id })
    };
    write().context(
        "the restore broke off; start the cluster from empty data folders and run it again",
    )?;
    println!("restored {contents}");
    Ok(())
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
    target: &'a Target,
    id: u64,
    /// By shard.
    keys: Vec<Vec<Chunk>>,
    /// By shard. These go after their keys, so that the cluster never expires half a key.
    expiries: Vec<Vec<Chunk>>,
    bytes: usize,
}

impl Wave<'_> {
    fn new(target: &Target, id: u64, shards: u16) -> Wave<'_> {
        let empty = || (0..shards).map(|_| Vec::new()).collect();
        Wave { target, id, keys: empty(), expiries: empty(), bytes: 0 }
    }

    fn add(&mut self, name: &[u8], value: &[u8]) {
        let shard = restore::shard_of(name, self.keys.len() as u16).expect("the survey saw it");
        let by_shard = if restore::is_index(name) { &mut self.expiries } else { &mut self.keys };
        let chunks = &mut by_shard[usize::from(shard)];
        if chunks.last().is_none_or(|chunk| chunk.bytes.len() >= CHUNK_BYTES) {
            chunks.push(Chunk::default());
        }
        chunks.last_mut().expect("one is open").push(name, value);
        self.bytes += name.len() + value.len();
    }

    fn send(&mut self) -> Result<()> {
        self.bytes = 0;
        for by_shard in [&mut self.keys, &mut self.expiries] {
            let (target, id) = (self.target, self.id);
            std::thread::scope(|scope| {
                let send = |chunks| {
                    scope.spawn(move || keep_trying::<()>(target, &Request::Restore { id, chunks }))
                };
                let senders: Vec<_> = pack(by_shard).into_iter().map(send).collect();
                senders
                    .into_iter()
                    .try_for_each(|sender| sender.join().expect("sending does not panic"))
            })?;
        }
        Ok(())
    }
}

/// Empties the chunks into requests.
fn pack(by_shard: &mut [Vec<Chunk>]) -> Vec<Vec<(ShardId, Bytes)>> {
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
            Err(_) if started.elapsed() < KEEP_TRYING => {
                std::thread::sleep(Duration::from_millis(200))
            }
            outcome => return outcome,
        }
    }
}
