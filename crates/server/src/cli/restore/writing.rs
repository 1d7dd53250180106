//! Writes a backup's parts into all shards at once, and skips those that an earlier run wrote.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use anyhow::{Result, bail};
use bytes::Bytes;
use indicatif::HumanBytes;
use onetrip_commands::functions::Current;
use onetrip_commands::functions::pasted::Pasted;
use onetrip_commands::restore::shard_of;
use onetrip_commands::{Cell, header_cell};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::version::Version;
use parking_lot::{Condvar, Mutex};
use serde::de::DeserializeOwned;

use crate::backup::{OVERTAKEN, Request};
use crate::cli::choosing::{KEEP_TRYING, as_passing, for_up_to};
use crate::cli::connection::Target;
use crate::cli::direct::Direct;
use crate::cli::progress::bytes_bar;
use crate::cli::stored::Checked;
use crate::cli::threads::{repeat_on, with_chore};
use crate::shards::chunks::Chunk;

/// A chunk or a request ends with the cell that takes it past this. A long request goes in parts.
const CHUNK_BYTES: usize = 256 << 10;
const REQUEST_BYTES: usize = 1 << 20;
/// The leader looks each told time up, to keep the later one.
const TIMES_A_CHUNK: usize = 2_048;
/// Enough for 150 MB/s, if a request takes 200 ms to reach its leader and commit.
const REQUESTS_A_NODE: usize = 32;
/// More would crowd each other out, and a slow shard would come to hold all of them.
const REQUESTS_A_SHARD: usize = 4;
/// Each takes a connection, and many systems allow a process only 1,024 open files.
const MOST_REQUESTS: usize = 256;

/// What one request holds.
type Chunks = Vec<(ShardId, Bytes)>;

/// `version` is the cluster's.
pub fn write(target: &Target, id: u64, backup: &Checked, version: Version) -> Result<()> {
    let owners: Vec<Option<String>> = keep_trying(target, &Request::Owners)?;
    let earlier: Bytes = keep_trying(target, &Request::NoteWritten { id, bits: Bytes::new() })?;
    let mut bits = earlier.to_vec();
    bits.resize(backup.parts.len().div_ceil(8), 0);
    let (written, left): (Vec<_>, Vec<_>) =
        backup.spread().into_iter().partition(|part| bits[part / 8] & 1 << (part % 8) != 0);
    let bytes_of = |parts: &[usize]| parts.iter().map(|&it| backup.parts[it].1.cell_bytes).sum();
    let (written_bytes, left_bytes): (u64, u64) = (bytes_of(&written), bytes_of(&left));
    if !written.is_empty() {
        eprintln!("resuming after the {} that an earlier run wrote", HumanBytes(written_bytes));
    }
    let bar = bytes_bar(written_bytes, written_bytes + left_bytes, "restoring");

    let (direct, nodes) = (Direct::new(target), first_shard_of_each_owner(&owners));
    let (under_way, has_room) = (Mutex::new(vec![0; owners.len()]), Condvar::new());
    // Once one request is given up, those that wait for their turn must not each try as long.
    let failure = OnceLock::new();
    let deliver = |request: &Request, owner: Option<&str>| {
        if let Some(why) = failure.get() {
            bail!("{why}");
        }
        let outcome = direct.ask(owner, request).map_or_else(|| keep_trying(target, request), Ok);
        outcome.inspect_err(|error| _ = failure.set(format!("{error:#}")))
    };
    let send = |chunks: Chunks| {
        let shard = usize::from(chunks[0].0);
        let mut counts = under_way.lock();
        has_room.wait_while(&mut counts, |counts| counts[shard] == REQUESTS_A_SHARD);
        counts[shard] += 1;
        drop(counts);
        let bytes = chunks.iter().map(|(_, chunk)| chunk.len() as u64).sum();
        let request = Request::Restore { id, chunks };
        let outcome = deliver(&request, owners[shard].as_deref());
        under_way.lock()[shard] -= 1;
        has_room.notify_all();
        bar.inc(bytes);
        outcome
    };

    let shards_have_libraries = version >= Version::V0_7;
    let left_out = shards_have_libraries.then(|| header_cell(&Pasted::key()));
    let (left, bits) = (Mutex::new(left.into_iter()), Mutex::new(bits));
    let write_a_part = || {
        let Some((number, part)) = backup.read_next(&left)? else { return Ok(false) };
        let mut requests = Requests::new(&nodes, &send);
        backup.copy(
            (number, &part),
            &mut |name, value| match left_out.as_deref() == Some(name) {
                true => Ok(()),
                false => requests.add(name, value),
            },
        )?;
        requests.finish()?;
        bits.lock()[number / 8] |= 1 << (number % 8);
        Ok(true)
    };
    // If this fails, a run that resumes has more to do, and that is all.
    let note = || {
        let request = Request::NoteWritten { id, bits: bits.lock().clone().into() };
        _ = target.ask(|node| node.backup::<Bytes>(&request));
    };
    let node_count = (0..nodes.len()).filter(|&shard| nodes[shard] == shard).count();
    let threads = (REQUESTS_A_NODE * node_count).min(REQUESTS_A_SHARD * owners.len());
    let outcome = with_chore(note, || repeat_on(threads.min(MOST_REQUESTS), write_a_part));
    outcome.inspect_err(|_| note())?;

    let times = backup.plan.told_times.chunks(TIMES_A_CHUNK);
    let mut chunks = Vec::from_iter(times.map(chunk_of));
    if shards_have_libraries {
        let current: Current = keep_trying(target, &Request::Libraries)?;
        chunks.push(chunk_of(&current.restored_cells(&backup.plan.libraries)));
    }
    let for_all_shards = |chunk| (0..owners.len() as ShardId).zip(std::iter::repeat(chunk));
    let left = Mutex::new(chunks.into_iter().flat_map(for_all_shards));
    repeat_on(threads.min(MOST_REQUESTS), || {
        let Some(chunk) = left.lock().next() else { return Ok(false) };
        send(vec![chunk]).map(|()| true)
    })?;
    let mut requests = Requests::new(&nodes, &send);
    if shards_have_libraries {
        let (name, value) = Pasted::restored_cell(&backup.plan.libraries);
        requests.add(&name, &value)?;
    }
    backup.plan.settled_cells.iter().try_for_each(|(name, value)| requests.add(name, value))?;
    bar.finish_and_clear();
    requests.finish()
}

fn chunk_of(cells: &[(Cell, impl AsRef<[u8]>)]) -> Bytes {
    let mut chunk = Chunk::default();
    cells.iter().for_each(|(name, value)| chunk.push(name, value.as_ref()));
    chunk.bytes.into()
}

/// Rides out elections and restarts. The requests of a restore may all be repeated.
pub fn keep_trying<T: DeserializeOwned>(target: &Target, request: &Request) -> Result<T> {
    let judge = |error: anyhow::Error| match error.to_string() == OVERTAKEN {
        true => error,
        false => as_passing(error),
    };
    target.keep_asking(for_up_to(KEEP_TRYING), |node| node.backup(request).map_err(judge))
}

/// By shard: the first shard that has the same owner, which stands for that node.
fn first_shard_of_each_owner(owners: &[Option<String>]) -> Vec<usize> {
    let mut first = BTreeMap::new();
    owners.iter().enumerate().map(|(shard, owner)| *first.entry(owner).or_insert(shard)).collect()
}

/// Gathers cells into a request for each node. The cluster may have other shards than the backup.
struct Requests<'a> {
    /// By shard: a number that stands for its node.
    nodes: &'a [usize],
    send: &'a dyn Fn(Chunks) -> Result<()>,
    open: BTreeMap<usize, OpenRequest>,
}

#[derive(Default)]
struct OpenRequest {
    chunks: Vec<(ShardId, Chunk)>,
    bytes: usize,
}

impl OpenRequest {
    fn close(self) -> Chunks {
        self.chunks.into_iter().map(|(shard, chunk)| (shard, chunk.bytes.into())).collect()
    }
}

impl<'a> Requests<'a> {
    fn new(nodes: &'a [usize], send: &'a dyn Fn(Chunks) -> Result<()>) -> Requests<'a> {
        Requests { nodes, send, open: BTreeMap::new() }
    }

    fn add(&mut self, name: &[u8], value: &[u8]) -> Result<()> {
        let shard = shard_of(name, self.nodes.len() as u16).expect("the survey saw it");
        let request = self.open.entry(self.nodes[usize::from(shard)]).or_default();
        let last = request.chunks.iter_mut().rfind(|(other, _)| *other == shard);
        let (_, chunk) = match last.filter(|(_, chunk)| chunk.bytes.len() < CHUNK_BYTES) {
            Some(open) => open,
            None => request.chunks.push_mut((shard, Chunk::default())),
        };
        let before = chunk.bytes.len();
        chunk.push(name, value);
        request.bytes += chunk.bytes.len() - before;
        if request.bytes < REQUEST_BYTES {
            return Ok(());
        }
        (self.send)(std::mem::take(request).close())
    }

    fn finish(self) -> Result<()> {
        let rest = self.open.into_values().filter(|request| request.bytes > 0);
        rest.map(OpenRequest::close).try_for_each(self.send)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use onetrip_commands::Key;

    use super::*;
    use crate::shards::chunks;

    #[test]
    fn large_keys_are_restored_in_bounded_requests_that_each_go_to_one_node() {
        let (nodes, cells) = ([0, 0, 2, 2], Cell::new(0));
        let send = |request: Chunks| {
            let node_of = |shard: ShardId| nodes[usize::from(shard)];
            assert!(request.iter().map(|(_, it)| it.len()).sum::<usize>() < 2 * REQUEST_BYTES);
            for (shard, chunk) in &request {
                let chunk = chunks::parse(chunk).unwrap();
                assert_eq!(node_of(*shard), node_of(request[0].0));
                assert!(chunk.iter().all(|(name, _)| shard_of(name, 4) == Some(*shard)));
                cells.set(cells.get() + chunk.len());
            }
            Ok(())
        };
        let mut requests = Requests::new(&nodes, &send);
        for field in 0..600u16 {
            let header = header_cell(&Key::user(format!("items{}", field % 7).as_bytes()));
            let name = [&header[..], &[1], &field.to_be_bytes()].concat();
            requests.add(&name, &[7; 100_000]).unwrap();
        }
        requests.finish().unwrap();
        assert_eq!(cells.get(), 600);
    }
}
