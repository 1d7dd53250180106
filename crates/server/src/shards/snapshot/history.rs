//! Sends the entries that are kept for the change feed along with a snapshot.
//!
//! A replica that is made from a snapshot has no log before it. If nothing were done, moving a
//! shard in every region would lose the changes that a consumer has yet to read, however recent
//! they are.
//!
//! ```text
//! until when the feed is in use,
//! chunks of entries, oldest first and through the snapshot's index, then an empty chunk
//! ```
//!
//! The time comes first because the receiver may be a new node that has not heard of the feed, and
//! would compact the entries away as soon as it had installed them.
//!
//! While the feed is not in use there are no entries. The snapshot is good without them, so the
//! sender stops early if it loses some meanwhile, and the receiver then keeps none.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ShardId, Term};
use onetrip_protocol::replica::raft::{Entry, EntryType};
use onetrip_storage::{CellsId, Disk, Holds, LogPage};
use onetrip_transport::Stream;
use parking_lot::Mutex;
use protobuf::ProtobufEnum;

use super::outlet::Outlet;
use crate::shards::host::Host;

const CHUNK_BYTES: u64 = 256 << 10;
const CHUNK_ENTRIES: Index = 1024;

/// An entry as it travels: its index, term, type and data.
type Sent = (Index, Term, i32, Bytes);

/// The holds on this node's log.
#[derive(Default)]
pub struct History(Mutex<State>);

#[derive(Default)]
struct State {
    holds: Holds,
    /// For each transfer under way, the last entry that it has sent. No hold moves past that.
    senders: Vec<(ShardId, Weak<AtomicU64>)>,
}

impl History {
    /// With no holds, transfers have none either.
    pub fn set_holds(&self, mut holds: Holds, disk: &Disk) {
        let mut state = self.0.lock();
        state.senders.retain(|(shard, sent)| {
            let Some(sent) = sent.upgrade() else { return false };
            holds.entry(*shard).and_modify(|after| *after = sent.load(Relaxed).min(*after));
            true
        });
        if state.holds != holds {
            state.holds = holds.clone();
            drop(state);
            disk.hold_log(holds);
        }
    }

    /// Keeps the shard's hold from passing the index in the result, while that lives. `None` if it
    /// has no hold.
    fn begin_sending(&self, shard: ShardId) -> Option<Arc<AtomicU64>> {
        let mut state = self.0.lock();
        let sent = Arc::new(AtomicU64::new(*state.holds.get(&shard)?));
        state.senders.push((shard, Arc::downgrade(&sent)));
        Some(sent)
    }
}

/// Sends the held entries of the replica that has `cells`, through `last`. It blocks its thread.
pub(super) async fn send(
    host: &Host,
    stream: &mut Outlet<'_>,
    (shard, cells): (ShardId, CellsId),
    last: Index,
) -> Result<()> {
    stream.send(&codec::encode(&host.feed_use.left())).await?;
    if let Some(sent) = host.history.begin_sending(shard) {
        let mut has_begun = false;
        while let from = sent.load(Relaxed) + 1
            && from <= last
        {
            let until = (last + 1).min(from + CHUNK_ENTRIES);
            match host.disk.read_log((shard, cells), (from, until), CHUNK_BYTES)? {
                LogPage::Entries(entries) => {
                    let pack = |entry: Entry| {
                        (entry.index, entry.term, entry.entry_type.value(), entry.data)
                    };
                    let entries: Vec<Sent> = entries.into_iter().map(pack).collect();
                    stream.send(&codec::encode(&entries)).await?;
                    sent.fetch_add(entries.len() as Index, Relaxed);
                    has_begun = true;
                }
                LogPage::Compacted { first } if !has_begun => sent.store(first - 1, Relaxed),
                LogPage::Compacted { .. } | LogPage::Absent => break,
            }
        }
    }
    Ok(stream.send(&[]).await?)
}

/// Entries that are on the disk, ready to begin the log of some staged cells. Dropping it deletes
/// them.
pub struct Backfill {
    disk: Arc<Disk>,
    cells: CellsId,
    /// The last entry's index, unless there is nothing to delete.
    last: Option<Index>,
}

impl Backfill {
    /// Call when the log is about to name the cells.
    pub fn keep(mut self) {
        self.last = None;
    }
}

impl Drop for Backfill {
    fn drop(&mut self) {
        if self.last.is_some() {
            self.disk.drop_backfill(self.cells);
        }
    }
}

/// Receives the entries for staged `cells` whose snapshot is as of `last`. `None` unless they reach
/// that. It blocks its thread.
pub(super) async fn receive(
    host: &Host,
    stream: &mut Stream,
    cells: CellsId,
    last: Index,
    on_progress: impl Fn(),
) -> Result<Option<Backfill>> {
    host.feed_use.extend_durably(codec::decode(&stream.recv().await?)?).await;
    let mut backfill = Backfill { disk: host.disk.clone(), cells, last: None };
    while let chunk = stream.recv().await?
        && !chunk.is_empty()
    {
        let mut entries = Vec::new();
        for (index, term, kind, data) in codec::decode::<Vec<Sent>>(&chunk)? {
            ensure!(
                backfill.last.is_none_or(|before| before + 1 == index),
                "its old entries have a gap"
            );
            backfill.last = Some(index);
            let entry_type = EntryType::from_i32(kind).unwrap_or_default();
            entries.push(Entry { index, term, entry_type, data, ..Entry::default() });
        }
        host.disk.backfill_log(cells, entries)?;
        on_progress();
    }
    Ok(Some(backfill).filter(|backfill| backfill.last == Some(last)))
}

#[test]
fn pins_history() {
    let mut pins = onetrip_pins::Pins::new("history", &[onetrip_pins::WIRE]);
    pins.bytes("time-left", "none", codec::encode(&crate::shards::FeedUse::default().left()));
    let entries: Vec<Sent> = vec![(300, 2, -1, Bytes::from("data"))];
    pins.bytes("entries", "one", codec::encode(&entries));
    pins.check();
}
