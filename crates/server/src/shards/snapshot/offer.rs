//! What a leader and a receiver say to each other while a snapshot is copied.
//!
//! The receiver keeps telling the leader which index its copy has reached, so that the log after it
//! is kept. The leader answers with a [`Grant`], which says where to copy from, and which indexes
//! it vouches for.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onetrip_protocol::codec;
use onetrip_protocol::ids::Index;
use onetrip_protocol::replica::Grant;
use onetrip_transport::Stream;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::copy::Copy;
use super::transfers::Transfers;
use super::{CopyProgress, Offer, Opening};
use crate::shards::event::{Done, Event};
use crate::shards::host::Host;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(500);
const REPORT_EVERY: Duration = Duration::from_millis(500);

/// The leader's side. `number` is from [`Transfers::begin`].
pub async fn send(host: Arc<Host>, offer: Offer, number: u64, transfers: Arc<Transfers>) {
    let Offer { shard, from: id, to, .. } = offer;
    let outcome = try_send(&host, offer, number, &transfers).await;
    if let Err(error) = &outcome {
        tracing::warn!(shard, ?to, "an offer of a snapshot has failed: {error:#}");
        sleep(PAUSE_AFTER_FAILURE).await;
    }
    let what = Done::SnapshotSent { to, number, ok: outcome.is_ok() };
    host.inbox(shard).tell(Event::Done { shard, id, what });
}

async fn try_send(host: &Host, offer: Offer, number: u64, transfers: &Transfers) -> Result<()> {
    let mut stream = host.endpoint.open_stream(offer.to.node()).await?;
    stream.send(&codec::encode(&Opening::Offer(offer))).await?;
    loop {
        let progress = codec::decode(&stream.recv().await?)?;
        ensure!(transfers.leads_in(offer.term), "this replica no longer leads");
        ensure!(transfers.is_newest(offer.to, number), "a later one has taken its place");
        let index = match progress {
            CopyProgress::Waiting => continue,
            CopyProgress::Copying(index) => index,
            CopyProgress::Done => return Ok(()),
        };
        let (answer, wait) = oneshot::channel();
        let what = Done::SnapshotProgress { to: offer.to, number, index, answer };
        host.inbox(offer.shard).tell(Event::Done { shard: offer.shard, id: offer.from, what });
        // The receiver's confirmation may overtake its last report.
        let Ok(Some(grant)) = wait.await else { return Ok(()) };
        stream.send(&codec::encode(&grant)).await?;
    }
}

/// The receiver's side. It begins a copy, unless an earlier offer's is still under way.
pub async fn accept(host: &Arc<Host>, offer: Offer, mut stream: Stream) -> Result<()> {
    let transfers = host.snapshots.receiver(offer).context("no such replica runs here")?;
    let under_way = transfers.copy.lock().clone().filter(Copy::is_under_way);
    let mut copy = match under_way {
        Some(copy) => copy,
        None => {
            // One that a restart has interrupted goes first, while the log that it needs is there.
            let index = host.snapshots.interrupted_at(offer);
            let turn = if index.is_none() {
                Some(wait_for_turn(host, offer, &mut stream).await?)
            } else {
                None
            };
            let grant = report(&mut stream, index).await?;
            let mut slot = transfers.copy.lock();
            match slot.clone().filter(Copy::is_under_way) {
                Some(copy) => copy,
                None => slot.insert(Copy::begin(host, &transfers, offer, grant, turn)?).clone(),
            }
        }
    };
    while let CopyProgress::Copying(index) = copy.next_progress(REPORT_EVERY).await? {
        copy.renew(offer, report(&mut stream, index).await?);
    }
    Ok(stream.send(&codec::encode(&CopyProgress::Done)).await?)
}

async fn wait_for_turn(
    host: &Host,
    offer: Offer,
    stream: &mut Stream,
) -> Result<OwnedSemaphorePermit> {
    let (disk, old_cells) =
        (host.disk.clone(), host.report_of(offer.shard, offer.to, |it| it.cells));
    let size = move || old_cells.map_or(0, |cells| disk.approximate_bytes(cells));
    let old_bytes = spawn_blocking(size).await?;
    let free_bytes = host.disk.free_bytes().unwrap_or(u64::MAX);
    let room_bytes = free_bytes.saturating_sub(host.disk.least_free_bytes());
    let mut turn = pin!(host.snapshots.turn(old_bytes, room_bytes));
    loop {
        match timeout(10 * REPORT_EVERY, &mut turn).await {
            Ok(turn) => return Ok(turn?),
            Err(_) => stream.send(&codec::encode(&CopyProgress::Waiting)).await?,
        }
    }
}

async fn report(stream: &mut Stream, index: Option<Index>) -> Result<Grant> {
    stream.send(&codec::encode(&CopyProgress::Copying(index))).await?;
    Ok(codec::decode(&stream.recv().await?)?)
}
