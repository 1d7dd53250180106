//! Keeps the cache of cells between a replica's turns as leader, so that a new leader starts warm.
//!
//! A leader that began with an empty cache would ask the store for every active player at once, and
//! just when it has a backlog to work off. So a follower that is likely to lead next is a
//! *standby*: it caches the cells that committed entries write. Every write also reads its tag's
//! cell, which hardly ever changes, so a standby has those read for it by other threads.

use std::collections::BTreeMap;

use onetrip_commands::{Cell, split_cell, tag_cell_of};

use super::cache::Cache;
use crate::entry::{self, Op};
use crate::ids::Index;
use crate::replica::{Context, Task, Warm, WarmId, WarmWork, Warmed};

/// A standby's cache may be one part in this many of a leader's. The busiest cells fit in that.
pub const STANDBY_PARTS: usize = 4;
const JUDGE_EVERY_US: u64 = 1_000_000;
/// A cache takes a while to fill, so a passing change of ranks must not empty it.
const KEEP_FOR_US: u64 = 30_000_000;
const MOST_PREFETCHED: usize = 1_024;
const MOST_WANTED: usize = 8_192;
/// A key with a value up to this long is cached at its first write.
const SMALL_VALUE_BYTES: usize = 128;

/// What a replica keeps of the cache while it does not lead.
#[derive(Default)]
pub struct Standby {
    /// Invariant: what it holds is as of the last committed entry that was applied.
    cache: Option<Cache>,
    /// Tags' cells that the cache lacks. Invariant: none has been written after that entry.
    wanted: BTreeMap<Cell, Index>,
    /// Those that were wanted by this entry have been asked for.
    asked_through: Index,
    judge_at_us: u64,
    keep_until_us: u64,
}

impl Standby {
    /// Takes over from a leader, whose cache must hold nothing uncommitted.
    pub(super) fn after_leading(cache: Cache, now_us: u64) -> Standby {
        Standby { cache: Some(cache), keep_until_us: now_us + KEEP_FOR_US, ..Standby::default() }
    }

    /// Gives the cache to a new leader.
    pub(super) fn take_cache(&mut self) -> Option<Cache> {
        std::mem::take(self).cache
    }

    /// Its cache, if it has one.
    pub fn cache(&mut self) -> Option<&mut Cache> {
        self.cache.as_mut()
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.cache.as_ref().map_or(0, Cache::bytes)
    }

    /// Whether it is time for [`Standby::judge`].
    pub fn is_judgement_due(&self, now_us: u64) -> bool {
        now_us >= self.judge_at_us
    }

    /// Begins, keeps or gives up the cache. A leader's may have `leaders_bytes`.
    pub fn judge(&mut self, now_us: u64, may_lead_next: bool, leaders_bytes: usize, seed: u64) {
        let max_bytes = leaders_bytes / STANDBY_PARTS;
        if may_lead_next {
            self.keep_until_us = now_us + KEEP_FOR_US;
        }
        if now_us < self.keep_until_us {
            self.cache.get_or_insert_with(|| Cache::new(max_bytes, seed)).set_bound(max_bytes);
        } else {
            *self = Standby::default();
        }
        self.judge_at_us = now_us + JUDGE_EVERY_US;
    }

    /// Lets the cache give memory back even while nothing is written.
    pub fn tick(&mut self) {
        self.cache.iter_mut().for_each(Cache::tick);
    }

    /// Takes the next entry of the log, which has this `data`.
    pub fn apply(&mut self, index: Index, data: &[u8]) {
        let Some(cache) = &mut self.cache else { return };
        let cells = entry::effects(data).flat_map(|(cell, _)| [cell, tag_cell_of(cell)]);
        let hashes: Vec<_> =
            cells.take(MOST_PREFETCHED).map(|cell| cache.prefetch_slot(cell)).collect();
        hashes.iter().for_each(|&hash| cache.prefetch_record(hash, false));
        for (cell, value) in entry::effects(data) {
            let tag = tag_cell_of(cell);
            cache.update(cell, value, tag == cell);
            let Some((_, field)) = split_cell(cell) else {
                if tag == cell {
                    self.wanted.remove(cell);
                }
                continue;
            };
            let Some(value) = value else { continue };
            let is_small_key = field.is_empty() && value.len() <= SMALL_VALUE_BYTES;
            // The lookup earns the cell its stay, as the command's read did on the leader. Most
            // that are written only once, such as bought items, are not read for hours.
            match cache.get(cell) {
                Some(_) => {}
                None if is_small_key => cache.note_read(cell, Some(value)),
                None => cache.note_doubtful_use(cell, value),
            }
            if field.is_empty() && cache.get(tag).is_none() && self.wanted.len() < MOST_WANTED {
                self.wanted.entry(tag.to_vec()).or_insert(index);
            }
        }
    }

    /// Takes an op of the entry that was applied last.
    pub fn apply_op(&mut self, op: &Op) {
        // See `Tail::clear_cache`.
        if let (Op::GateChanged, Some(cache)) = (op, &mut self.cache) {
            cache.clear();
        }
    }

    /// The store has applied the log through `stored`, and so has the cells wanted by then.
    pub fn handle_stored(&mut self, cx: &mut Context, stored: Index) {
        let news = std::mem::replace(&mut self.asked_through, stored) + 1..=stored;
        let due = self.wanted.iter().filter(|(_, index)| news.contains(index));
        let cells: Vec<_> = due.map(|(cell, _)| cell.clone()).collect();
        for cells in cells.chunks(Warmed::MOST_CELLS) {
            let (id, work) =
                (WarmId { stored, ..WarmId::default() }, WarmWork::Cells(cells.into()));
            cx.out.tasks.push(Task::Warm(Warm { id, work }));
        }
    }

    /// Takes the cells that another thread has read, as far as they are still wanted.
    pub fn handle_warmed(&mut self, warmed: &Warmed) {
        let Some(cache) = &mut self.cache else { return };
        for (cell, value) in &warmed.cells {
            if self.wanted.get(cell).is_some_and(|&index| index <= warmed.id.stored) {
                self.wanted.remove(cell);
                cache.note_read(cell, value.as_deref());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use onetrip_commands::{Key, header_cell, tag_cell};

    use super::*;
    use crate::entry::Builder;
    use crate::replica::leader::testing::Host;

    fn write(standby: &mut Standby, index: Index, cell: Cell, value: Option<&'static str>) {
        let mut entry = Builder::default();
        entry.push_effects(&vec![(cell, value.map(Bytes::from))]);
        standby.apply(index, &entry.finish());
    }

    #[test]
    fn a_field_or_a_long_value_takes_no_memory_until_its_second_write() {
        let header = header_cell(&Key::user(b"bag"));
        let (field, long) = ([&header[..], b"\x01sword"].concat(), "x".repeat(750).leak());
        for (cell, value) in [(field, "new"), (header, &*long)] {
            let mut standby = Standby::default();
            standby.judge(0, true, 1 << 20, 0);
            write(&mut standby, 1, cell.clone(), Some(value));
            assert_eq!(standby.bytes(), 0);
            (0..20).for_each(|_| standby.tick());
            write(&mut standby, 2, cell.clone(), Some(&value[1..]));
            let mut cache = standby.take_cache().unwrap();
            assert_eq!(cache.get(&cell), Some(Some(&value.as_bytes()[1..])));
        }
    }

    #[test]
    fn a_home_is_fetched_and_is_not_believed_if_it_was_written_meanwhile() {
        for is_deleted in [false, true] {
            let (mut host, mut standby) = (Host::new(), Standby::default());
            let (tag, gold) = (tag_cell(b"ann"), header_cell(&Key::user(b"{ann}:gold")));
            standby.judge(0, true, 1 << 20, 0);
            write(&mut standby, 1, gold.clone(), Some("5"));
            host.step(|_, cx| standby.handle_stored(cx, 1));
            let Some(Task::Warm(warm)) = host.out.tasks.pop() else { panic!("nothing is fetched") };
            let store = BTreeMap::from([(tag.clone(), Bytes::from("home"))]);
            let warmed = warm.run(&mut host.executor, &store);
            if is_deleted {
                write(&mut standby, 2, tag.clone(), None);
                write(&mut standby, 3, gold, Some("6"));
            }
            standby.handle_warmed(&warmed);
            let expected = (!is_deleted).then_some(Some(&b"home"[..]));
            assert_eq!(standby.take_cache().unwrap().get(&tag), expected);
        }
    }
}
