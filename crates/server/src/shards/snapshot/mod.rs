//! Copies a shard's cells to a replica that is new, or has fallen behind the log.
//!
//! Three nodes take part. The *leader* sees the need, and makes an [`offer`]. The *receiver* then
//! runs the [`copy`], which it pulls from the nearest replica, the [`source`]. The copy belongs to
//! the receiver, so it goes on under a new leader, and from another source if the first one fails.
//!
//! ```text
//! leader ── Offer ──▶ receiver          receiver ── Request ──▶ source
//!        ◀─ progress ─   (repeatedly)            ◀─ Parts ───
//!        ── Grant ──▶                            ◀─ the feed's `history` ──
//! ```
//!
//! A copy is not of one moment. Every two seconds the source moves on to its newest cells, and
//! first sends again those that have changed among the ones already sent, whose names it finds in
//! its log. So only a few seconds of log and of overwritten values are kept for a copy, however
//! long it takes. A broken copy resumes by the same step, from any replica that has the log since
//! the break.
//!
//! The receiver is [`filling`] a fresh set of cells beside its old one meanwhile, so nothing
//! changes until the copy is complete. [`transfers`] has what the copies share, and [`outlet`]
//! paces them.

mod copy;
mod filling;
pub mod history;
mod offer;
mod outlet;
mod source;
pub mod transfers;

use std::sync::Arc;

use anyhow::{Result, ensure};
use onetrip_commands::TAGS;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_transport::Stream;
use serde::{Deserialize, Serialize};

pub use self::offer::send;
use super::host::Host;

/// The first name among users' keys, and the first after them. All that grows with the data is from
/// the former on, and is copied in steps.
const KEYS: (&[u8], &[u8]) = (&[TAGS], &[TAGS + 1]);
/// A source may lead. With this, eight copies together weigh about as much as one of its threads.
const SENDING_NICER_BY: i32 = 10;
/// A third of a share, as for the store's own threads.
const FILLING_NICER_BY: i32 = 5;

/// The first message of a stream.
#[derive(Serialize, Deserialize)]
pub enum Opening {
    Offer(Offer),
    Request(Request),
}

/// The leader `from` says that `to` needs a snapshot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub shard: ShardId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
}

/// What a receiver tells the leader.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum CopyProgress {
    /// The copy has not had its turn yet.
    Waiting,
    /// The copy is as of this index, if it has begun. The leader answers with a grant.
    Copying(Option<Index>),
    Done,
}

/// The receiver `to` asks `source` for its cells.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub shard: ShardId,
    pub source: ReplicaId,
    pub to: ReplicaId,
    /// They must be as of this index, or a later one.
    pub least_index: Index,
    pub resume: Option<Position>,
}

/// How far a copy has got.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    /// The receiver has the cells from the first of the [`KEYS`] until this name.
    pub next: Vec<u8>,
    /// Those that no later entry has changed are right.
    pub index: Index,
}

/// What a source sends. Cells follow it in the same message, as a [chunk](super::chunks).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Part {
    /// A copy begins as of this index. Whatever the receiver had is of no use.
    Begin(Index),
    /// The changes up to this index follow.
    Advancing(Index),
    Changed,
    Deleted,
    /// Those were all of them.
    Advanced,
    /// The next of the cells that are copied in steps.
    Keys,
    /// The next of the other cells, which come last and are all of one moment. Before those, a
    /// state cell alone names the history of the keys that follow it.
    Others,
    /// With the hash of the stream's earlier parts.
    End(u64),
}

/// Serves a stream that another node has opened.
pub async fn receive(host: Arc<Host>, from: NodeId, stream: Stream) {
    if let Err(error) = try_receive(host, from, stream).await {
        tracing::info!(from, "an offer of a snapshot has ended: {error:#}");
    }
}

async fn try_receive(host: Arc<Host>, from: NodeId, mut stream: Stream) -> Result<()> {
    match codec::decode(&stream.recv().await?)? {
        Opening::Offer(offer) => {
            ensure!(offer.from.node() == from, "it was offered in another node's name");
            offer::accept(&host, offer, stream).await
        }
        Opening::Request(request) => {
            ensure!(request.to.node() == from, "it was asked for in another node's name");
            run_apart("snapshot-send", SENDING_NICER_BY, source::serve(host, request, stream))
        }
    }
}

/// Gives `work` a thread of its own, on which it may block, and which gives way to clients' work.
fn run_apart(
    name: &str,
    nicer_by: i32,
    work: impl Future<Output = ()> + Send + 'static,
) -> Result<()> {
    let runtime = tokio::runtime::Handle::current();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        onetrip_pacing::run_on_any_core();
        onetrip_pacing::lower_priority(nicer_by);
        runtime.block_on(work);
    })?;
    Ok(())
}

/// The least name after this one.
fn name_after(name: &[u8]) -> Vec<u8> {
    [name, &[0]].concat()
}
