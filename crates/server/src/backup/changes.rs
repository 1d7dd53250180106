//! What a backup keeps of the log that follows it, and how a node reads that for the tool.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use onetrip_commands::restore::FIRST_CELL;
use onetrip_commands::{Reply, changes, token};
use onetrip_protocol::entry::{self, Op};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::tokens::TokenOp;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::feed::{self, Feed, Place};

/// All that one log entry does to the cells that a backup holds.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryChanges {
    /// Each cell's name, and its value unless it is deleted.
    pub effects: Vec<(Bytes, Option<Bytes>)>,
    /// The ONCE tokens that it keeps, as a pack.
    pub tokens: Bytes,
}

impl EntryChanges {
    pub fn of(data: &Bytes) -> EntryChanges {
        let mut tokens = Vec::new();
        for op in entry::ops(data) {
            if let Op::Token(TokenOp::Keep { id, header }) = op {
                token::push_record(&mut tokens, id, &header);
            }
        }
        let effects = entry::effects(data)
            .filter(|&(cell, _)| cell >= FIRST_CELL && !changes::is_note(cell))
            .map(|(cell, value)| (data.slice_ref(cell), value.map(|value| data.slice_ref(value))));
        EntryChanges { effects: effects.collect(), tokens: tokens.into() }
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
    let frame = Bytes::from(spawn_blocking(move || zstd::bulk::compress(&changes, 1)).await??);
    Ok(ChangesPage { checksum: xxh3_64(&frame), frame, reached })
}
