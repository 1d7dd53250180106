//! Backing up a running cluster, and restoring into a new one.
//!
//! A backup is the state that a crash of the whole cluster could have left at one moment:
//!
//! 1. Every shard's leader logs a **cut**, and from then on withholds its answers to clients.
//! 2. Once all have, each logs a **seal** and speaks again. That takes one round trip.
//! 3. One replica of each shard keeps its cells as of the cut. They are read at leisure.
//!
//! Nothing completes without its leader's answer. So whatever lies behind one shard's cut completed after
//! all the cuts, and can have caused nothing that lies before another's. A leader that had been deposed
//! without knowing could break this, by a successor's answers; but then its seal never commits.
//!
//! A transaction may be caught halfway, as by a crash. A restore finishes or undoes it, from the same
//! records that would settle it after a crash, before anything reaches the new cluster.
//!
//! - [`take`] and [`load`]: what the node at `--at` does for the operator's tool.
//! - [`file`]: the format.

pub mod file;
mod load;
mod take;

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
pub use take::{CutAnswer, CutQuestion, Plan, ReadPage};

use crate::serve::Server;

/// Travels encoded, as the one argument of `ONETRIP BACKUP`. So does its answer.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answers a [`Plan`].
    Cut,
    /// Answers a [`crate::shards::Page`].
    Read {
        from: NodeId,
        page: ReadPage,
    },
    Renew {
        cut: u64,
    },
    Drop {
        cut: u64,
    },
    /// Refused unless the cluster has no keys. Answers its number of shards.
    BeginRestore {
        id: u64,
    },
    /// Chunks of cells, each with the shard that they belong to. Repeating it is harmless.
    Restore {
        id: u64,
        chunks: Vec<(ShardId, Bytes)>,
    },
    FinishRestore {
        id: u64,
    },
}

pub async fn answer(server: &Server, request: &[u8]) -> anyhow::Result<Bytes> {
    Ok(match codec::decode(request)? {
        Request::Cut => codec::encode(&take::cut(server).await?),
        Request::Read { from, page } => take::read(server, from, page).await?,
        Request::Renew { cut } => codec::encode(&take::tell_all(server, CutQuestion::Sealed { cut }).await),
        Request::Drop { cut } => codec::encode(&take::tell_all(server, CutQuestion::Drop { cut }).await),
        Request::BeginRestore { id } => codec::encode(&load::begin(server, id).await?),
        Request::Restore { id, chunks } => codec::encode(&load::write(server, id, chunks).await?),
        Request::FinishRestore { id } => codec::encode(&load::finish(server, id).await?),
    })
}
