//! This node's part in cutting all shards at one moment. [`crate::backup`] tells why it is sound.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use foldhash::HashMap;
use onetrip_protocol::ids::{ClientId, ShardId, Term};
use onetrip_protocol::message::ToClient;
use onetrip_storage::Frozen;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::Shards;
use super::chunks::Chunk;
use super::inbox::Event;
use super::mark::Mark;

/// A cut holds on to disk space, so one that nobody renews for this long is dropped.
pub const CUT_LEASE: Duration = Duration::from_secs(120);
const MOST_CUTS: usize = 4;
const PAGE_BYTES: usize = 2 << 20;
/// Past either of these a leader speaks again, and the cut is never sealed.
const LONGEST_SILENCE_US: u64 = 1_000_000;
const MOST_WITHHELD: usize = 1 << 17;

/// A leader's answers to its clients, withheld since it logged a cut.
pub struct Silence {
    pub cut: u64,
    /// The term, and how often the replica has inherited one: a term can be passed on and come back.
    pub reign: (Term, u64),
    pub withheld: Vec<(ClientId, ToClient)>,
    began_us: u64,
}

impl Silence {
    pub fn new(cut: u64, reign: (Term, u64), now_us: u64) -> Silence {
        Silence { cut, reign, withheld: Vec::new(), began_us: now_us }
    }

    pub fn is_too_long(&self, now_us: u64) -> bool {
        now_us - self.began_us > LONGEST_SILENCE_US || self.withheld.len() > MOST_WITHHELD
    }
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// A [`Chunk`]'s bytes.
    pub cells: Bytes,
    pub next: Option<Bytes>,
}

enum Kept {
    Awaited,
    Unsealed(Frozen),
    Sealed(Arc<Frozen>),
}

struct Cut {
    shards: HashMap<ShardId, Kept>,
    renewed: Instant,
}

/// The cuts that this node was asked to keep. Other replicas pass over their marks.
#[derive(Default)]
pub struct Cuts(Mutex<HashMap<u64, Cut>>);

impl Cuts {
    pub fn reach(&self, shard: ShardId, mark: Mark, cells: Frozen) {
        let (Mark::Cut(id) | Mark::Seal(id)) = mark else { return };
        let mut cuts = self.0.lock();
        let Some(kept) = cuts.get_mut(&id).and_then(|cut| cut.shards.get_mut(&shard)) else { return };
        *kept = match (mark, std::mem::replace(kept, Kept::Awaited)) {
            (Mark::Cut(_), Kept::Awaited) => Kept::Unsealed(cells),
            (Mark::Seal(_), Kept::Unsealed(at_cut)) => Kept::Sealed(Arc::new(at_cut)),
            (_, unchanged) => unchanged,
        };
    }

    pub fn drop_expired(&self) {
        self.0.lock().retain(|_, cut| cut.renewed.elapsed() < CUT_LEASE);
    }

    fn sealed(&self, id: u64) -> Vec<(ShardId, Arc<Frozen>)> {
        let mut cuts = self.0.lock();
        let Some(cut) = cuts.get_mut(&Mark::fit(id)) else { return Vec::new() };
        cut.renewed = Instant::now();
        let sealed = |(&shard, kept): (&ShardId, &Kept)| match kept {
            Kept::Sealed(cells) => Some((shard, cells.clone())),
            _ => None,
        };
        cut.shards.iter().filter_map(sealed).collect()
    }
}

impl Shards {
    /// Has this node keep these shards' cells when they reach the cut. False if it keeps too many cuts.
    pub fn await_cut(&self, id: u64, shards: &[ShardId]) -> bool {
        let mut cuts = self.host.cuts.0.lock();
        let has_room = cuts.len() < MOST_CUTS;
        if has_room {
            let shards = shards.iter().map(|&shard| (shard, Kept::Awaited)).collect();
            cuts.insert(Mark::fit(id), Cut { shards, renewed: Instant::now() });
        }
        has_room
    }

    /// Has these shards' leaders log the cut and fall silent. True if all of them are here and did.
    pub async fn cut(&self, id: u64, shards: &[ShardId]) -> bool {
        let ask = |&shard: &ShardId| {
            let (done, answer) = oneshot::channel();
            self.host.inbox(shard).tell(Event::Cut { shard, id, done });
            answer
        };
        let mut all = true;
        for answer in shards.iter().map(ask).collect::<Vec<_>>() {
            all &= answer.await.unwrap_or(false);
        }
        all
    }

    /// Ends the silence. Set `seal` only once every shard of the cluster has been cut.
    pub fn end_silence(&self, id: u64, seal: bool) {
        self.tell_all(|| Event::EndSilence { id, seal });
    }

    /// The shards that can be read, and about how many bytes each has. It renews the cut, and may block.
    pub fn sealed_shards(&self, id: u64) -> Vec<(ShardId, u64)> {
        let sealed = self.host.cuts.sealed(id).into_iter();
        sealed.map(|(shard, cells)| (shard, cells.approximate_bytes())).collect()
    }

    /// Shares the snapshots' allowance of bytes a second.
    pub async fn read_cut(&self, id: u64, shard: ShardId, from: Bytes) -> Result<Page> {
        let found = self.host.cuts.sealed(id).into_iter().find(|&(sealed, _)| sealed == shard);
        let (_, cells) = found.with_context(|| format!("the node that kept shard {shard} no longer does"))?;
        let read = move || {
            let mut chunk = Chunk::default();
            let next = cells.read(&from, PAGE_BYTES, |name, value| chunk.push(name, value))?;
            anyhow::Ok(Page { cells: chunk.bytes.into(), next: next.map(Bytes::from) })
        };
        let page = spawn_blocking(read).await??;
        self.host.snapshots.throttle(page.cells.len()).await;
        Ok(page)
    }

    pub fn drop_cut(&self, id: u64) {
        self.host.cuts.0.lock().remove(&Mark::fit(id));
    }
}
