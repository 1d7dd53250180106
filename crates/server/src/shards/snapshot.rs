//! Streams a replica's cells to one that is new or has fallen behind the log.
//!
//! ```text
//! sender:   Offer, chunks of cells, an empty chunk, the hash of them all
//! receiver: an empty chunk, once they are durable and its replica has seen them
//! ```
//!
//! Each side holds one chunk at a time. The receiver fills a fresh set of cells beside the old one, so a
//! transfer that breaks off changes nothing, and the leader simply starts another.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::state::STATE_CELL;
use onetrip_storage::{CellsId, Staged};
use onetrip_transport::Stream;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::Xxh3;

use super::Host;
use super::chunks::{self, Reader};
use super::inbox::{Done, Event, StagedSnapshot};

/// Enough to hide the round trips of many small transfers.
const SENDS_AT_ONCE: usize = 8;
const RECEIVES_AT_ONCE: usize = 32;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub shard: ShardId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
}

/// What one replica shares with its transfers.
#[derive(Default)]
pub struct Transfers {
    /// Zero unless it leads.
    leading_term: AtomicU64,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl Transfers {
    pub fn set_leading(&self, term: Option<Term>) {
        self.leading_term.store(term.unwrap_or(0), Relaxed);
    }

    /// Sent and received.
    pub fn bytes(&self) -> (u64, u64) {
        (self.sent_bytes.load(Relaxed), self.received_bytes.load(Relaxed))
    }
}

pub struct Snapshots {
    replicas: Mutex<HashMap<ShardId, (ReplicaId, Weak<Transfers>)>>,
    sends: Semaphore,
    receives: Semaphore,
    bytes_per_s: u64,
    /// When the bytes allowed so far will have been paid for.
    busy_until: Mutex<Instant>,
}

impl Snapshots {
    pub fn new(bytes_per_s: u64) -> Snapshots {
        Snapshots {
            replicas: Mutex::default(),
            sends: Semaphore::new(SENDS_AT_ONCE),
            receives: Semaphore::new(RECEIVES_AT_ONCE),
            bytes_per_s: bytes_per_s.max(1),
            busy_until: Mutex::new(Instant::now()),
        }
    }

    /// Snapshots for this replica are accepted for as long as the result lives.
    pub fn register(&self, shard: ShardId, id: ReplicaId) -> Arc<Transfers> {
        let transfers = Arc::default();
        self.replicas.lock().insert(shard, (id, Arc::downgrade(&transfers)));
        transfers
    }

    fn receiver(&self, offer: Offer) -> Result<Arc<Transfers>> {
        let replicas = self.replicas.lock();
        let found = replicas.get(&offer.shard).filter(|(id, _)| *id == offer.to);
        found.and_then(|(_, transfers)| transfers.upgrade()).context("no such replica runs here")
    }

    pub async fn throttle(&self, bytes: usize) {
        let start = {
            let mut busy_until = self.busy_until.lock();
            let start = Instant::now().max(*busy_until);
            *busy_until = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
            start
        };
        sleep_until(start).await;
    }
}

pub async fn send(host: Arc<Host>, offer: Offer, cells: CellsId, transfers: Arc<Transfers>) {
    let outcome = try_send(&host, offer, cells, &transfers).await;
    match &outcome {
        Ok(bytes) => tracing::info!(shard = offer.shard, to = ?offer.to, bytes, "sent a snapshot"),
        Err(error) => {
            tracing::warn!(shard = offer.shard, to = ?offer.to, "a snapshot was not delivered: {error:#}");
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
    let what = Done::SnapshotSent { to: offer.to, ok: outcome.is_ok() };
    host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.from, what });
}

async fn try_send(host: &Host, offer: Offer, cells: CellsId, transfers: &Transfers) -> Result<usize> {
    let _permit = host.snapshots.sends.acquire().await?;
    let mut stream = host.endpoint.open_stream(offer.to.node()).await?;
    stream.send(&codec::encode(&offer)).await?;

    // Only now, so that a transfer that had to wait leaves the least log to follow.
    let (frozen, wait) = oneshot::channel();
    host.disk.freeze(cells, |cells| drop(frozen.send(cells)));
    let mut reader = Box::new(Reader::new(wait.await?));
    let mut sent_bytes = 0;
    loop {
        ensure!(transfers.leading_term.load(Relaxed) == offer.term, "this replica no longer leads");
        let chunk;
        (chunk, reader) = spawn_blocking(move || (reader.next_chunk(), reader)).await?;
        let Some(chunk) = chunk?.filter(|chunk| chunk.cells > 0) else { break };
        host.snapshots.throttle(chunk.bytes.len()).await;
        stream.send(&chunk.bytes).await?;
        sent_bytes += chunk.bytes.len();
        transfers.sent_bytes.fetch_add(chunk.bytes.len() as u64, Relaxed);
    }
    stream.send(&[]).await?;
    stream.send(&reader.hash().to_le_bytes()).await?;
    stream.recv().await?;
    Ok(sent_bytes)
}

pub async fn receive(host: Arc<Host>, from: NodeId, stream: Stream) {
    if let Err(error) = try_receive(&host, from, stream).await {
        tracing::warn!(from, "a snapshot was not received: {error:#}");
    }
}

async fn try_receive(host: &Host, from: NodeId, mut stream: Stream) -> Result<()> {
    let offer: Offer = codec::decode(&stream.recv().await?)?;
    ensure!(offer.from.node() == from, "it was offered in another node's name");
    let _permit = host.snapshots.receives.acquire().await?;
    let mut filling = Box::new(Filling { cells: host.disk.stage(), hasher: Xxh3::new(), state: None });
    loop {
        let chunk = stream.recv().await?;
        host.snapshots.receiver(offer)?.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
        if chunk.is_empty() {
            break;
        }
        filling = spawn_blocking(move || filling.add(&chunk).map(|()| filling)).await??;
    }
    let Filling { cells, hasher, state } = *filling;
    ensure!(stream.recv().await?[..] == hasher.digest128().to_le_bytes(), "its hash is wrong");
    let state = state.context("it has no state cell")?;
    let cells = spawn_blocking(move || cells.make_durable().map(|()| cells)).await??;

    let (handled, wait) = oneshot::channel();
    let staged = StagedSnapshot { from: offer.from, term: offer.term, state, cells, handled };
    let what = Done::SnapshotStaged(Box::new(staged));
    host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.to, what });
    wait.await.context("the replica has stopped")?;
    Ok(stream.send(&[]).await?)
}

struct Filling {
    cells: Staged,
    hasher: Xxh3,
    state: Option<Bytes>,
}

impl Filling {
    fn add(&mut self, chunk: &[u8]) -> Result<()> {
        self.hasher.update(chunk);
        let cells = chunks::parse(chunk)?;
        if let Some((_, state)) = cells.iter().find(|(name, _)| *name == STATE_CELL) {
            self.state = Some(Bytes::copy_from_slice(state));
        }
        Ok(self.cells.write(cells)?)
    }
}
