//! Reads the changes in this node's own replicas.
//!
//! A consumer that keeps up is served from the entries that each replica still has in memory, so a
//! shard's thread only hands over references to them. Older entries are read from the disk, by the
//! feed's own threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use onetrip_commands::changes::{self, Change, Restored};
use onetrip_commands::flush::{FLUSH_CELL, Flush};
use onetrip_commands::glob;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::lineage::{self, Lineage};
use onetrip_protocol::replica::Store;
use onetrip_protocol::{causes, codec, entry};
use onetrip_storage::{CellsId, Disk, LogPage};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::encode::{self, Position, Transaction};
use super::{Feed, Place};
use crate::backup::changes::EntryChanges;
use crate::node::{PageRequest, Wanted};

/// Each may be a read of its own, of all that the log was given with it.
const MOST_ENTRIES_FROM_DISK: Index = 256;

/// How a page gives the changes.
#[derive(Clone)]
pub enum Form {
    /// Of users' keys, in the Redis protocol. With a pattern, only of those that match it.
    Feed(Option<Bytes>),
    /// As encoded [`EntryChanges`], each of which counts as one change.
    Backup,
    /// Only the name of each change's key, as an encoded option. `None` stands for all keys.
    Keys,
}

impl Form {
    /// Appends the changes in one entry, and says how many they are.
    fn add(
        &self,
        (shard, index): (ShardId, Index),
        data: &Bytes,
        out: &mut Vec<u8>,
    ) -> Result<usize, Restored> {
        match self {
            Form::Feed(pattern) => {
                let (mut position, mut count) = (Position { shard, index, number: 0 }, 0);
                let (mut effects, mut transaction) = (entry::effects(data), Transaction::default());
                for (cause, length) in causes::runs(data) {
                    cause.into_iter().for_each(|cause| transaction.begin(cause, position));
                    changes::read(effects.by_ref().take(length), &mut |key, change| {
                        if pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, key)) {
                            encode::change(position, &transaction, key, change, out);
                            count += 1;
                        }
                        position.number += 1;
                    })?;
                }
                Ok(count)
            }
            Form::Keys => {
                let mut count = 0;
                changes::read(entry::effects(data), &mut |key: &[u8], _: Change| {
                    codec::encode_into(&Some(key.len()), out);
                    out.extend_from_slice(key);
                    count += 1;
                })?;
                // A flush takes effect at once, but the deletions of its keys may take minutes.
                let flushes = entry::effects(data).filter(|&(cell, _)| cell == FLUSH_CELL);
                if flushes.filter_map(|(_, value)| value).any(|it| Flush::decode(it).is_new()) {
                    codec::encode_into(&None::<usize>, out);
                    count += 1;
                }
                Ok(count)
            }
            Form::Backup if entry::effects(data).any(|(cell, _)| changes::is_restore(cell)) => {
                Err(Restored)
            }
            Form::Backup => {
                codec::encode_into(&EntryChanges::of(data), out);
                Ok(1)
            }
        }
    }
}

pub struct Page {
    /// One for each that was wanted.
    pub progress: Vec<Progress>,
    /// How many changes there are.
    pub count: usize,
    /// Encoded.
    pub changes: Bytes,
}

impl Page {
    /// The changes follow the rest as they are, so that the receiver need not copy them.
    pub fn encode(&self) -> Bytes {
        [&codec::encode(&(&self.progress, self.count))[..], &self.changes].concat().into()
    }

    pub fn decode(bytes: Bytes) -> Result<Page, codec::Malformed> {
        let ((progress, count), changes) = codec::decode_prefix(&bytes)?;
        Ok(Page { progress, count, changes: bytes.slice_ref(changes) })
    }
}

/// What a node could do for one shard.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    /// The page has all the changes through `place`.
    Reached { place: Place, has_more: bool },
    /// It has committed another entry where the cursor is.
    OtherHistory,
    /// Its log begins later.
    Compacted,
    /// The next entry is part of a restore.
    Restored,
    /// It has not committed the entry that the cursor is at. If it `keeps_up`, it soon will, unless
    /// there is no such entry.
    Behind { keeps_up: bool },
    /// It has no replica, or one that has nothing new and may well be behind.
    Unable,
}

/// The data of the entries that follow `after`, and the last index that is there to be read.
/// Otherwise, why not.
type Found = Result<(Vec<Bytes>, Index), Progress>;

impl PageRequest {
    pub async fn answer(self, feed: &Feed, form: Form) -> Page {
        let server = &feed.server;
        let share_bytes = (self.bytes / self.wanted.len().max(1)).max(1);
        let ask = |wanted: &Wanted| {
            server.shards.recent_entries(wanted.shard, wanted.after.index, share_bytes)
        };
        let asked: Vec<_> = self.wanted.iter().map(ask).collect();
        // All reads of the disk are under way before any is waited for.
        let (mut finding, budget) = (Vec::new(), Arc::new(DiskBudget::new(self.bytes)));
        let mut lineages = vec![Lineage::default(); asked.len()];
        for ((&wanted, recent), lineage) in self.wanted.iter().zip(asked).zip(&mut lineages) {
            let (done, found) = oneshot::channel::<Found>();
            finding.push(found);
            let Ok(recent) = recent.await else { continue };
            *lineage = recent.lineage;
            let after = wanted.after.index;
            if recent.committed < after {
                _ = done.send(Err(Progress::Behind { keeps_up: recent.keeps_up }));
                continue;
            }
            let last = recent.committed.min(wanted.through);
            if last <= after && last < wanted.through && !recent.keeps_up {
                continue;
            }
            let is_in_memory = last <= after || !recent.data.is_empty();
            let is_old = lineage.at(after).is_none();
            if is_in_memory && !is_old {
                _ = done.send(Ok((recent.data, last)));
                continue;
            }
            let (disk, budget) = (server.disk.clone(), budget.clone());
            feed.threads.run(move |_| {
                if done.is_closed() {
                    return;
                }
                let checked =
                    if is_old { check_old(&disk, recent.cells, wanted.after) } else { Ok(()) };
                let read = || read_disk(&disk, recent.cells, wanted, last, share_bytes);
                _ = done.send(checked.and_then(|()| {
                    if is_in_memory { Ok((recent.data, last)) } else { budget.spend(last, read) }
                }));
            });
        }
        let mut found = Vec::new();
        for finding in finding {
            found.push(finding.await.unwrap_or(Err(Progress::Unable)));
        }
        if found.iter().flatten().all(|(data, _)| data.is_empty()) {
            return self.fill(&form, found, &lineages);
        }
        let (done, page) = oneshot::channel();
        feed.threads.run(move |_| _ = done.send(self.fill(&form, found, &lineages)));
        page.await.expect("a panic ends the process")
    }

    fn fill(&self, form: &Form, found: Vec<Found>, lineages: &[Lineage]) -> Page {
        let data_bytes: usize =
            found.iter().flatten().flat_map(|(data, _)| data).map(Bytes::len).sum();
        let (mut out, mut count) = (Vec::with_capacity(data_bytes.min(self.bytes) * 5 / 4), 0);
        let mut add_shard = |&Wanted { shard, after, .. }: &Wanted,
                             found: Found,
                             lineage: &Lineage| {
            let (entries, last) = match found {
                Ok(found) => found,
                Err(why_not) => return why_not,
            };
            let mut reached = after;
            for (index, data) in (after.index + 1..=last).zip(entries) {
                if out.len() >= self.bytes || count >= self.count {
                    break;
                }
                let start = out.len();
                let Ok(added) = form.add((shard, index), &data, &mut out) else {
                    out.truncate(start);
                    return Progress::Restored;
                };
                count += added;
                reached = Place { index, history: lineage::next_id(reached.history, index, &data) };
            }
            // A wrong id leads only to wrong ones, so this checks the cursor's own too.
            if lineage.at(reached.index).is_some_and(|history| history != reached.history) {
                return Progress::OtherHistory;
            }
            Progress::Reached { place: reached, has_more: reached.index < last }
        };
        let shards = self.wanted.iter().zip(found).zip(lineages);
        let progress =
            shards.map(|((wanted, found), lineage)| add_shard(wanted, found, lineage)).collect();
        Page { progress, count, changes: out.into() }
    }
}

/// What one page may take from the disk. A read gives at least one entry, which may be far more
/// than its shard's share, so the shards that come after a page's worth wait for the next page.
struct DiskBudget {
    most_bytes: usize,
    spent_bytes: AtomicUsize,
}

impl DiskBudget {
    fn new(most_bytes: usize) -> DiskBudget {
        DiskBudget { most_bytes, spent_bytes: 0.into() }
    }

    fn spend(&self, last: Index, read: impl FnOnce() -> Found) -> Found {
        if self.spent_bytes.load(Relaxed) >= self.most_bytes {
            return Ok((Vec::new(), last));
        }
        read().inspect(|(data, _)| {
            self.spent_bytes.fetch_add(data.iter().map(Bytes::len).sum(), Relaxed);
        })
    }
}

/// Checks the history of a place that is older than the replica's [`Lineage`].
fn check_old(disk: &Disk, cells: CellsId, place: Place) -> Result<(), Progress> {
    let view = disk.view(cells).ok_or(Progress::Unable)?;
    view.allow_disk_reads(true);
    let history = lineage::stored_id(place.index, &view).ok_or(Progress::Unable)?;
    if history == place.history { Ok(()) } else { Err(Progress::OtherHistory) }
}

fn read_disk(disk: &Disk, cells: CellsId, wanted: Wanted, last: Index, max_bytes: usize) -> Found {
    let after = wanted.after.index;
    let until = last.min(after + MOST_ENTRIES_FROM_DISK) + 1;
    match disk.read_log((wanted.shard, cells), (after + 1, until), max_bytes as u64) {
        Ok(LogPage::Entries(entries)) => Ok((
            entries.iter().map(|entry| entry.data.slice_ref(entry::data_of(entry))).collect(),
            last,
        )),
        Ok(LogPage::Compacted { .. }) => Err(Progress::Compacted),
        // A failure has raised the disk's alarm.
        Ok(LogPage::Absent) | Err(_) => Err(Progress::Unable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_does_not_load_a_large_entry_of_every_shard() {
        let (budget, entry) = (DiskBudget::new(4 << 20), Bytes::from(vec![0; 3 << 20]));
        let found = (0..64).map(|_| budget.spend(9, || Ok((vec![entry.clone()], 9))).ok().unwrap());
        let (entries, lasts): (Vec<_>, Vec<_>) = found.unzip();
        assert_eq!(entries.concat().len(), 2);
        assert_eq!(lasts, [9; 64], "the others must still say that they have more");
    }
}
