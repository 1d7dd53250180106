//! Backing up a running cluster, and restoring it.
//!
//! Copies of the shards that were taken at unrelated moments would not fit together: one could show
//! a trade, and another the state before it. So a backup is a *consistent cut*, which is a state
//! that a crash of the whole cluster could have left.
//!
//! 1. Every shard's leader logs a **marker**, and pauses its replies, both to clients and to other
//!    shards. It commits nothing further either, or the feed and followers' reads would show it.
//! 2. Once all have done so, each logs a **confirmation** and resumes its replies. The pause lasts
//!    one round trip from the node that takes the backup.
//! 3. Every replica keeps its cells as of the marker. They are read while the cluster carries on,
//!    from the nearest replica, and from another if that one's node stops.
//!
//! No request completes without a reply from its leader. So a request that follows one shard's
//! marker completed after all markers were logged, and cannot have caused anything that precedes
//! another shard's marker. A leader that was deposed without knowing it could break this, because
//! its successor would go on replying. But such a leader cannot commit its confirmation, and the
//! backup then starts again.
//!
//! A transaction may be caught halfway, as by a crash. Before a restore writes anything, it
//! finishes or undoes each one, from the same records that would settle it after a crash.
//!
//! - [`take`] and [`load`]: what the node at `--at` does for the operator's tool.
//! - [`uploads`]: requests of a restore that arrive in parts.
//! - [`room`]: whether a restore would fit.
//! - [`contents`]: which cells a backup has.
//! - [`mod@file`] and [`folder`]: the two forms in which a backup is stored.
//! - [`objects`]: the requests to a folder's disk, or to S3.
//! - [`points`], [`changes`] and [`overlay`]: the later moments that a folder can hold.
//! - [`moments`]: how the tool dates a backup.
//! - [`last_commit`]: how a salvage dates a node's folder.
//! - [`age`]: when the newest backup was taken.

pub mod age;
pub mod changes;
pub mod contents;
pub mod file;
pub mod folder;
pub mod frames;
pub mod last_commit;
mod load;
mod moments;
pub mod objects;
pub mod overlay;
pub mod points;
pub mod room;
mod take;
mod uploads;

use std::sync::Arc;

use bytes::Bytes;
pub use load::{Begun, OVERTAKEN, Readiness};
use onetrip_commands::restore::{ClosedTag, GateState};
use onetrip_driver::Sent;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
pub use take::{Plan, Source, Sources};
pub use uploads::PART_BYTES;

use crate::feed::{Feed, Place};
use crate::node::Server;
use crate::shards::{BackupQuestion, ReadPage};

const NOT_JOINED: &str = "this node has not joined its cluster yet";

/// Travels encoded, as the one argument of `ONETRIP BACKUP`. So does its answer.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Logs the markers, and answers a [`Plan`].
    Begin,
    /// Answers a [`crate::shards::Page`].
    Read { from: NodeId, page: ReadPage },
    /// Extends the backup's lease, and answers [`Sources`].
    Renew { backup: u64 },
    /// Frees the cells that were kept for the backup.
    Drop { backup: u64 },
    /// Gets [`OLD_PROGRAM`], upon which the program of 0.5.0 sends `PrepareFinalized`.
    Prepare,
    /// Answers [`Begun`]. `file` is the backup's checksum. Refused unless the cluster is empty, has
    /// a part of this very backup, or still has the first gate that it `replaces`. So a late copy
    /// of this request cannot empty the cluster again.
    BeginRestore { file: u64, replaces: Option<GateState> },
    /// Chunks of cells, each with the shard that they belong to. Repeating it is harmless.
    Restore { id: u64, chunks: Vec<(ShardId, Bytes)> },
    /// Lets users in. After this, chunks with this `id` are refused.
    FinishRestore { id: u64, file: u64 },
    /// A stretch of an encoded request that is longer than [`PART_BYTES`].
    Part { upload: u64, offset: u64, bytes: Bytes },
    /// Stands for the request whose parts have all been sent to this node, and answers as that
    /// does.
    Uploaded { upload: u64 },
    /// Answers, by shard, the Redis address to which its cells are best sent, if there is one.
    Owners,
    /// Notes that the parts of the backup with these bits are written, and answers all such bits.
    NoteWritten { id: u64, bits: Bytes },
    /// Answers a [`changes::ChangesPage`].
    ReadChanges { shard: ShardId, after: Place, through: Place },
    /// A backup of that moment is whole.
    NoteTaken { taken_ms: u64 },
    /// As `Begin`, for a backup from which the feed may go on. From here on, requests need version
    /// 0.5.
    BeginForCursor,
    /// Answers how many milliseconds ago the backup's moment was, if this node has begun it.
    Age { backup: u64 },
    /// Answers each shard's [`GateState`].
    Gates,
    /// Closes or opens a tag. Answers false if the gate is in neither state.
    ChangeTagGate { shard: ShardId, from: GateState, to: GateState },
    /// Answers the names of the tag's keys, even if it is closed.
    ListTag { tag: Bytes },
    /// Answers the whole of a closed tag, if it has any key.
    NameTag { shard: ShardId, closed: ClosedTag },
    /// Changes nothing, and answers [`Readiness`].
    PrepareFinalized,
    /// Answers [`room::Rooms`]. It may also have the nodes give back the space of deleted data.
    Rooms { compacts: bool },
    /// Answers the first shard's libraries of functions, even if its gate is shut. It needs version
    /// 0.6.
    Libraries,
}

/// The program of 0.4.0 would empty the cluster, and only then find that it cannot read its status.
pub const OLD_PROGRAM: &str = "this program is older than the cluster; no key was changed. Restore \
                               with the nodes' release of `onetrip`";

/// What a node remembers from one request to the next.
#[derive(Default)]
pub struct Memory {
    uploads: uploads::Uploads,
    moments: moments::Moments,
}

pub async fn answer(
    server: &Server,
    feed: &Arc<Feed>,
    Memory { uploads, moments }: &Memory,
    request: &[u8],
    sent: Sent,
) -> anyhow::Result<Bytes> {
    let request = match codec::decode(request)? {
        Request::Uploaded { upload } => codec::decode(&uploads.take(upload)?)?,
        request => request,
    };
    Ok(match request {
        Request::Part { upload, offset, bytes } => {
            codec::encode(&uploads.add(upload, offset, &bytes)?)
        }
        Request::Uploaded { .. } => anyhow::bail!("one upload cannot stand for another"),
        Request::Begin => codec::encode(&take::begin(server, feed, moments, false).await?),
        Request::BeginForCursor => codec::encode(&take::begin(server, feed, moments, true).await?),
        Request::Age { backup } => codec::encode(&moments.age_ms(backup)),
        Request::Rooms { compacts } => codec::encode(&room::Rooms::ask(server, compacts).await?),
        Request::Gates => codec::encode(&load::tags::gates(server).await?),
        Request::ChangeTagGate { shard, from, to } => {
            codec::encode(&load::tags::change(server, sent, shard, (from, to)).await?)
        }
        Request::ListTag { tag } => codec::encode(&load::tags::list(server, &tag).await?),
        Request::NameTag { shard, closed } => {
            codec::encode(&load::tags::name(server, shard, closed).await?)
        }
        Request::Read { from, page } => take::read(server, from, page).await?,
        Request::Renew { backup } => codec::encode(&take::sources(server, backup).await?),
        Request::Drop { backup } => {
            codec::encode(&take::tell_all(server, BackupQuestion::Drop { backup }).await)
        }
        Request::ReadChanges { shard, after, through } => {
            codec::encode(&changes::read(feed, shard, after, through).await?)
        }
        Request::NoteTaken { taken_ms } => codec::encode(&age::note(server, taken_ms).await?),
        Request::Prepare => anyhow::bail!(OLD_PROGRAM),
        Request::PrepareFinalized => codec::encode(&load::prepare(server).await?),
        Request::BeginRestore { file, replaces } => {
            codec::encode(&load::begin(server, sent, file, replaces).await?)
        }
        Request::Restore { id, chunks } => codec::encode(&load::write(server, id, chunks).await?),
        Request::Libraries => codec::encode(&load::libraries(server).await?),
        Request::Owners => codec::encode(&load::owners(server).await?),
        Request::NoteWritten { id, bits } => codec::encode(&load::note(server, id, &bits).await?),
        Request::FinishRestore { id, file } => {
            uploads.clear();
            codec::encode(&load::finish(server, id, file).await?)
        }
    })
}
