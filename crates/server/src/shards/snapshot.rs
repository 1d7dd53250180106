//! Streams a replica's cells to one that is new or has fallen behind the log.
//!
//! ```text
//! sender:   Offer, chunks of cells, an empty chunk, the hash of them all, the feed's `history`
//! receiver: an empty chunk, once they are durable and its replica has seen them
//! ```
//!
//! Each side holds one chunk at a time. The receiver fills a fresh set of cells beside the old one,
//! so a transfer that breaks off changes nothing, and the leader simply starts another.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::SavedTokens;
use onetrip_storage::{CellsId, Staged};
use onetrip_transport::Stream;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3;

use super::chunks::{self, Reader};
use super::event::{Done, Event, StagedSnapshot};
use super::history;
use super::host::Host;
use super::transfers::{Offer, Transfers};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);

/// `number` is from [`Transfers::begin`].
pub async fn send(
    host: Arc<Host>,
    offer: Offer,
    number: u64,
    cells: CellsId,
    transfers: Arc<Transfers>,
) {
    let outcome = try_send(&host, offer, number, cells, &transfers).await;
    match &outcome {
        Ok(bytes) => tracing::info!(shard = offer.shard, to = ?offer.to, bytes, "sent a snapshot"),
        Err(error) => {
            tracing::warn!(
                shard = offer.shard,
                to = ?offer.to,
                "a snapshot was not delivered: {error:#}"
            );
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
    let what = Done::SnapshotSent { to: offer.to, number, ok: outcome.is_ok() };
    host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.from, what });
}

async fn try_send(
    host: &Host,
    offer: Offer,
    number: u64,
    cells: CellsId,
    transfers: &Transfers,
) -> Result<usize> {
    let (disk, turns) = (host.disk.clone(), host.snapshots.turns_at(offer.to.node()));
    let size_bytes = spawn_blocking(move || disk.approximate_bytes(cells)).await?;
    let _turn = turns.wait(size_bytes, &host.throttle).await;
    let check_is_wanted = || {
        ensure!(transfers.leads_in(offer.term), "this replica no longer leads");
        ensure!(transfers.is_newest(offer.to, number), "a later one has taken its place");
        Ok(())
    };
    check_is_wanted()?;
    let mut stream = host.endpoint.open_stream(offer.to.node()).await?;
    stream.send(&codec::encode(&offer)).await?;

    // Only now, so that no log is kept for a transfer that waits. The replica takes its events in
    // order, so it hears of this before it could compact anything that the copy lacks.
    let what = Done::SnapshotBegun { to: offer.to, number };
    host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.from, what });
    let (frozen, wait) = oneshot::channel();
    host.disk.freeze(cells, |cells| drop(frozen.send(cells)));
    let frozen = wait.await?;
    let (state, frozen) = spawn_blocking(move || (frozen.get(STATE_CELL), frozen)).await?;
    let index = codec::decode::<State>(&state?.context("it has no state cell")?)?.index;
    let mut reader = Box::new(Reader::new(frozen));
    let mut sent_bytes = 0;
    loop {
        check_is_wanted()?;
        let chunk;
        (chunk, reader) = spawn_blocking(move || (reader.next_chunk(), reader)).await?;
        let Some(chunk) = chunk?.filter(|chunk| chunk.cells > 0) else { break };
        host.throttle.wait(chunk.bytes.len()).await;
        stream.send(&chunk.bytes).await?;
        sent_bytes += chunk.bytes.len();
    }
    stream.send(&[]).await?;
    stream.send(&reader.hash().to_le_bytes()).await?;
    drop(reader);
    history::send(host, &mut stream, (offer.shard, cells), index).await?;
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
    let mut filling = Box::new(Filling {
        cells: host.disk.stage(),
        hasher: Xxh3::new(),
        state: None,
        tokens: SavedTokens::new(rand::random()),
    });
    loop {
        let chunk = stream.recv().await?;
        host.snapshots.receiver(offer)?.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
        if chunk.is_empty() {
            break;
        }
        filling = spawn_blocking(move || filling.add(&chunk).map(|()| filling)).await??;
    }
    let Filling { cells, hasher, state, tokens } = *filling;
    ensure!(stream.recv().await?[..] == hasher.digest128().to_le_bytes(), "its hash is wrong");
    let state = state.context("it has no state cell")?;
    let index = codec::decode::<State>(&state)?.index;
    let backfill = history::receive(host, &mut stream, cells.id(), index).await?;
    let cells = spawn_blocking(move || cells.make_durable().map(|()| cells)).await??;

    let (handled, wait) = oneshot::channel();
    let staged = StagedSnapshot {
        from: offer.from,
        term: offer.term,
        state,
        tokens,
        cells,
        backfill,
        handled,
    };
    let what = Done::SnapshotStaged(Box::new(staged));
    host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.to, what });
    wait.await.context("the replica has stopped")?;
    Ok(stream.send(&[]).await?)
}

struct Filling {
    cells: Staged,
    hasher: Xxh3,
    state: Option<Bytes>,
    tokens: SavedTokens,
}

impl Filling {
    fn add(&mut self, chunk: &[u8]) -> Result<()> {
        self.hasher.update(chunk);
        let cells = chunks::parse(chunk)?;
        if let Some((_, state)) = cells.iter().find(|(name, _)| *name == STATE_CELL) {
            self.state = Some(Bytes::copy_from_slice(state));
        }
        cells.iter().for_each(|(name, value)| self.tokens.note(name, value));
        Ok(self.cells.write(cells)?)
    }
}
