//! This node's part in taking a backup. [`crate::backup`] has the steps, and why they are sound.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use onetrip_commands::restore::{FIRST_CELL, GATE_CELL, GateState};
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_storage::{Capacity, Frozen};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use super::Shards;
use super::chunks::Chunk;
use super::event::Event;
use crate::backup::contents::{PERIODS_CELL, without_flushed};
use crate::backup::frames;
use crate::feed::Place;

const PAGE_BYTES: usize = 2 << 20;
/// How many pages a node reads at once.
pub const READS_A_NODE: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// A [`Chunk`]'s bytes, as one frame of zstd.
    pub frame: Bytes,
    /// Of the frame.
    pub checksum: u64,
    /// The length of the chunk.
    pub cell_bytes: u64,
    pub next: Option<Bytes>,
    /// About how much room the rest of the shard takes on the node's disk.
    pub disk_bytes_left: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfirmedShard {
    pub shard: ShardId,
    pub marker: Place,
    /// Roughly.
    pub bytes: u64,
    pub is_half_restored: bool,
}

/// The steps of a backup, in the order in which its coordinator asks for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupQuestion {
    /// Asks the node to keep the cells of these shards as of the marker.
    AwaitMarker { backup: u64, shards: Vec<ShardId> },
    /// Asks the leader of these shards to log the marker and pause its replies.
    LogMarker { backup: u64, shards: Vec<ShardId> },
    /// Ends the pause. `confirm` may be set only once every shard has logged the marker.
    ResumeReplies { backup: u64, confirm: bool },
    /// Asks which shards can be read, and renews the lease.
    Confirmed { backup: u64 },
    /// Frees what was kept.
    Drop { backup: u64 },
    /// As `LogMarker`, where a cursor of the feed is to begin. A job that has logged a part of its
    /// result starts again, so that the feed has all of it.
    LogMarkerForCursor { backup: u64, shards: Vec<ShardId> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupAnswer {
    Done,
    Refused,
    Confirmed(Vec<ConfirmedShard>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadPage {
    pub backup: u64,
    pub shard: ShardId,
    pub from: Bytes,
}

impl Shards {
    /// Takes this node's part in one step of beginning or ending a backup.
    pub async fn answer_backup(self: &Arc<Self>, question: BackupQuestion) -> BackupAnswer {
        let done_if = |did| if did { BackupAnswer::Done } else { BackupAnswer::Refused };
        match question {
            BackupQuestion::AwaitMarker { backup, shards } => {
                done_if(self.host.backups.await_marker(backup, &shards))
            }
            BackupQuestion::LogMarker { backup, shards } => {
                done_if(self.log_backup_marker(backup, &shards).await)
            }
            BackupQuestion::LogMarkerForCursor { backup, shards } => {
                done_if(self.log_marker(backup, &shards, true).await)
            }
            BackupQuestion::ResumeReplies { backup, confirm } => {
                self.resume_replies(backup, confirm);
                BackupAnswer::Done
            }
            BackupQuestion::Confirmed { backup } => {
                let shards = self.clone();
                BackupAnswer::Confirmed(
                    spawn_blocking(move || shards.confirmed_shards(backup))
                        .await
                        .unwrap_or_default(),
                )
            }
            BackupQuestion::Drop { backup } => {
                self.host.backups.release(backup);
                BackupAnswer::Done
            }
        }
    }

    /// Emptying the store gives no room back while an unfinished backup keeps its cells.
    pub fn capacity_beside_backups(&self) -> Option<Capacity> {
        let mut capacity = self.host.disk.capacity()?;
        if self.host.backups.keep_any_cells() {
            capacity.emptied_bytes = capacity.emptied_bytes.min(capacity.more_bytes);
        }
        Some(capacity)
    }

    /// Returns an encoded `Result<Page, String>`, which can be passed on to another node as it is.
    pub async fn read_backup(&self, page: ReadPage) -> Bytes {
        let page = self.read_page(page.backup, page.shard, page.from).await;
        codec::encode(&page.map_err(|error| format!("{error:#}")))
    }

    /// Has these shards' leaders log the marker and pause their replies. True if all of them are
    /// here and did.
    pub(super) async fn log_backup_marker(&self, id: u64, shards: &[ShardId]) -> bool {
        self.log_marker(id, shards, false).await
    }

    async fn log_marker(&self, id: u64, shards: &[ShardId], begins_cursor: bool) -> bool {
        let ask = |&shard: &ShardId| {
            let (done, answer) = oneshot::channel();
            self.host.inbox(shard).tell(Event::LogMarker { shard, id, begins_cursor, done });
            answer
        };
        let mut all = true;
        for answer in shards.iter().map(ask).collect::<Vec<_>>() {
            all &= answer.await.unwrap_or(false);
        }
        all
    }

    pub(super) fn resume_replies(&self, id: u64, confirm: bool) {
        self.tell_all(|| Event::ResumeReplies { id, confirm });
    }

    /// The shards that can be read. It renews the lease, and may block.
    pub(super) fn confirmed_shards(&self, id: u64) -> Vec<ConfirmedShard> {
        let confirmed = self.host.backups.confirmed(id).into_iter();
        confirmed
            .filter_map(|(shard, index, cells)| {
                // A failure has raised the disk's alarm.
                let state = state_of(&cells).ok()?;
                let marker = Place { index, history: state.lineage.at(index)? };
                let gate = cells.get(GATE_CELL).ok()?;
                let is_half_restored = gate.is_some_and(|gate| {
                    GateState::decode(&gate)
                        .is_none_or(|gate| gate.is_incomplete() || gate.closed_tag().is_some())
                });
                let bytes = cells.approximate_bytes();
                Some(ConfirmedShard { shard, marker, bytes, is_half_restored })
            })
            .collect()
    }

    /// Shares the snapshots' allowance of bytes a second.
    pub(super) async fn read_page(&self, id: u64, shard: ShardId, from: Bytes) -> Result<Page> {
        let found =
            self.host.backups.confirmed(id).into_iter().find(|&(confirmed, ..)| confirmed == shard);
        let (.., cells) =
            found.with_context(|| format!("the node that kept shard {shard} no longer does"))?;
        let hides_contents = self.host.settings.replica.hides_contents;
        let read = move || {
            let mut chunk = Chunk::default();
            if from == FIRST_CELL {
                chunk.push(PERIODS_CELL, &codec::encode(&state_of(&cells)?.tokens));
            }
            let next = {
                let push = |name: &[u8], value: &[u8]| {
                    chunk.push(name, value);
                    Ok(())
                };
                let mut write = without_flushed(|cell| Ok(cells.get(cell)?), push)?;
                let mut failure = None;
                let next = cells.read(&from, PAGE_BYTES, |name, value| {
                    failure = failure.take().or_else(|| write(name, value).err());
                })?;
                failure.map_or(Ok(next), Err)?
            };
            let frame = frames::make(&chunk.bytes, hides_contents)?;
            let (checksum, cell_bytes) = (xxh3_64(&frame), chunk.bytes.len() as u64);
            let disk_bytes_left =
                next.as_ref().map_or(0, |next| cells.approximate_bytes_from(next));
            let next = next.map(Bytes::from);
            anyhow::Ok(Page { frame, checksum, cell_bytes, next, disk_bytes_left })
        };
        let (done, page) = oneshot::channel();
        self.host.backup_readers.run(move |_| _ = done.send(read()));
        let page = page.await??;
        self.host.throttle.wait(page.cell_bytes as usize).await;
        Ok(page)
    }
}

fn state_of(cells: &Frozen) -> Result<State> {
    Ok(codec::decode(&cells.get(STATE_CELL)?.context("a replica has no state")?)?)
}
