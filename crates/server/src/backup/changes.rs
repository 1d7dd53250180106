//! What a backup keeps of the log that follows it, and how a node reads that for the tool.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use onetrip_commands::restore::FIRST_CELL;
use onetrip_commands::{Reply, changes, token};
use onetrip_protocol::codec;
use onetrip_protocol::entry::{self, Op};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::tokens::TokenOp;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use super::frames;
use crate::feed::{self, Feed, Place};

/// Names the first effect of each entry, whose value is its encoded [`PackOps`]. Like
/// [`PERIODS_CELL`](super::contents::PERIODS_CELL), it belongs to no key, so earlier releases pass
/// over it.
const PACK_OPS_CELL: &[u8] = b"\0ops";

/// An entry's operations on tokens, apart from keeping them. Each comes with how many bytes of
/// [`EntryChanges::tokens`] precede it.
pub type PackOps = Vec<(usize, TokenOp)>;

/// All that one log entry does to the cells that a backup holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryChanges {
    /// Each cell's name, and its value unless it is deleted.
    pub effects: Vec<(Bytes, Option<Bytes>)>,
    /// The ONCE tokens that it keeps, as a pack.
    pub tokens: Bytes,
}

impl EntryChanges {
    pub fn of(data: &Bytes) -> EntryChanges {
        let ops =
            entry::ops(data).filter_map(|op| if let Op::Token(op) = op { Some(op) } else { None });
        let effects = entry::effects(data)
            .map(|(cell, value)| (data.slice_ref(cell), value.map(|value| data.slice_ref(value))));
        EntryChanges::new(ops, effects)
    }

    pub fn new(
        ops: impl IntoIterator<Item = TokenOp>,
        effects: impl Iterator<Item = (Bytes, Option<Bytes>)>,
    ) -> EntryChanges {
        let (mut tokens, mut pack_ops) = (Vec::new(), PackOps::new());
        for op in ops {
            match op {
                TokenOp::Keep { id, header } => token::push_record(&mut tokens, id, &header),
                op => pack_ops.push((tokens.len(), op)),
            }
        }
        let first = (Bytes::from_static(PACK_OPS_CELL), Some(codec::encode(&pack_ops)));
        let effects =
            effects.filter(|(cell, _)| &cell[..] >= FIRST_CELL && !changes::is_note(cell));
        EntryChanges {
            effects: [first].into_iter().chain(effects).collect(),
            tokens: tokens.into(),
        }
    }

    /// Takes them out of the effects. `None` if a node from before 0.5.0 has read the entry.
    pub fn take_pack_ops(&mut self) -> Result<Option<PackOps>> {
        let has_them = self.effects.first().is_some_and(|(cell, _)| cell == PACK_OPS_CELL);
        let encoded = has_them.then(|| self.effects.remove(0).1).flatten();
        Ok(encoded.map(|encoded| codec::decode(&encoded)).transpose()?)
    }
}

/// Some of one shard's entries.
#[derive(Serialize, Deserialize)]
pub struct ChangesPage {
    /// Encoded [`EntryChanges`], one after another, as one frame of zstd.
    pub frame: Bytes,
    /// Of the frame.
    pub checksum: u64,
    /// The last of those entries. It has not moved if no replica could be reached.
    pub reached: Place,
}

pub async fn read(
    feed: &Arc<Feed>,
    shard: ShardId,
    after: Place,
    through: Place,
) -> Result<ChangesPage> {
    let read = feed::read_for_backup(feed, shard, after, through).await;
    let (changes, reached) = read.map_err(|refusal| match refusal {
        Reply::Error(text) => anyhow!(text),
        other => anyhow!("{other:?}"),
    })?;
    let hides_contents = feed.hides_contents();
    let frame = spawn_blocking(move || frames::make(&changes, hides_contents)).await??;
    Ok(ChangesPage { checksum: xxh3_64(&frame), frame, reached })
}
