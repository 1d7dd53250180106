//! The list of attempts that have left something on this shard: locks, claims or a commit record.
//!
//! It is spread over a fixed set of cells, so that reading it never walks over the tombstones of
//! past transactions. Unrelated steps share those cells, which is sound because no write's reply
//! depends on them, short of their being full.
//!
//! Invariant: whatever steps a client sends, a key that an attempt has locked or claimed is in that
//! attempt's entry. Nothing else would lead a lock resolver to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{AttemptId, LONGEST_LIFE_MS, Run, Stop, encode, require};
use crate::keyspace::layout::LEDGER;
use crate::{Cell, Cells, Key, limits};

/// A scan tells of about this much. The next one gets further, once these are dealt with.
const SCAN_BYTES: usize = 1 << 20;
/// How much a scan reads to find the oldest attempts.
const SEARCH_BYTES: usize = 16 << 20;
/// Each step writes its cell whole, and that must fit in a log entry. This is room for several of
/// the largest transactions.
const BUCKET_BYTES: usize = 4 * limits::REQUEST_BYTES;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    pub id: AttemptId,
    /// Those that it may have locked or claimed here. If there are some and it has a record here,
    /// as a staged decision has, that record comes last among them.
    pub keys: Vec<Key>,
}

impl Unfinished {
    fn bytes(&self) -> usize {
        self.keys.iter().chain([&self.id.0]).map(|key| key.as_bytes().len()).sum()
    }

    /// Whether a scan that has found these may have left others out.
    pub fn may_be_incomplete(found: &[Unfinished]) -> bool {
        found.iter().map(Unfinished::bytes).sum::<usize>() >= SCAN_BYTES
    }
}

/// A shard with no such cell has no unfinished transaction.
pub fn is_ledger(cell: &[u8]) -> bool {
    cell.first() == Some(&LEDGER)
}

fn decode(bucket: &[u8]) -> Vec<Unfinished> {
    postcard::from_bytes(bucket).expect("a stored ledger is well formed")
}

/// If not all fit, it lists the oldest. Otherwise a stream of large attempts that are alive would
/// keep the lock resolver from ever seeing one that is abandoned.
///
/// It reads only a part of a long ledger, going round from the cell numbered `first`.
pub fn list(first: u8, cells: &dyn Cells) -> Vec<Unfinished> {
    let mut bytes = 0;
    let mut read = |from: &[u8], until: &[u8]| {
        let mut found = Vec::new();
        if bytes < SEARCH_BYTES {
            cells.scan(from, until, &mut |_, bucket| {
                found.extend(decode(bucket));
                bytes += bucket.len();
                bytes < SEARCH_BYTES
            });
        }
        found
    };
    let later = read(&[LEDGER, first], &[LEDGER + 1]);
    let mut all = read(&[LEDGER], &[LEDGER, first]);
    all.extend(later);
    if bytes > SCAN_BYTES {
        all.sort_by(|left, right| left.id.name().cmp(right.id.name()));
        let mut listed_bytes = 0;
        all.retain(|attempt| {
            let has_room = listed_bytes < SCAN_BYTES;
            listed_bytes += attempt.bytes();
            has_room
        });
    }
    all
}

/// A key that `counts`, and that some attempt may have locked or claimed here. Unlike [`list`], it
/// reads on past any number of attempts that have only a record.
pub fn any_key(cells: &dyn Cells, counts: impl Fn(&Key) -> bool) -> Option<Key> {
    let mut found = None;
    cells.scan(&[LEDGER], &[LEDGER + 1], &mut |_, bucket| {
        found =
            decode(bucket).into_iter().find_map(|attempt| attempt.keys.into_iter().find(&counts));
        found.is_none()
    });
    found
}

/// The attempts with keys here, from the cell numbered `from` on, and the cell to go on from if the
/// scan has ended early. Each page costs the reader a round trip, so it passes many keys for the
/// sake of their few ids.
pub fn holders(from: u8, cells: &dyn Cells) -> (Vec<AttemptId>, Option<u8>) {
    let (mut holders, mut bytes, mut id_bytes, mut next) = (Vec::new(), 0, 0, None);
    cells.scan(&[LEDGER, from], &[LEDGER + 1], &mut |cell, bucket| {
        let holding = decode(bucket).into_iter().filter(|attempt| !attempt.keys.is_empty());
        for Unfinished { id, .. } in holding {
            id_bytes += id.0.as_bytes().len();
            holders.push(id);
        }
        bytes += bucket.len();
        next = cell[1].checked_add(1).filter(|_| bytes >= SEARCH_BYTES || id_bytes >= SCAN_BYTES);
        next.is_none()
    });
    (holders, next)
}

/// No attempt with keys here has a longer [life](AttemptId::life_ms).
pub fn longest_life_ms(cells: &dyn Cells) -> u64 {
    match holders(0, cells) {
        (all, None) => all.iter().map(AttemptId::life_ms).max().unwrap_or(0),
        (_, Some(_)) => LONGEST_LIFE_MS,
    }
}

fn bucket_cell(id: &AttemptId) -> Cell {
    vec![LEDGER, id.name().iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte))]
}

/// Those that the attempt may have locked or claimed here, in order.
pub fn keys_of(id: &AttemptId, cells: &dyn Cells) -> Vec<Key> {
    let bucket = cells.get(&bucket_cell(id)).as_deref().map(decode).unwrap_or_default();
    bucket.into_iter().find(|entry| entry.id == *id).map(|entry| entry.keys).unwrap_or_default()
}

/// What an [`Unfinished`] says.
#[derive(Default)]
struct Entry {
    /// In order.
    keys: Vec<Key>,
    has_record: bool,
}

impl Entry {
    fn of(Unfinished { id, mut keys }: Unfinished) -> Entry {
        let has_record = keys.is_empty() || keys.pop_if(|last| *last == id.0).is_some();
        Entry { keys, has_record }
    }

    fn listed_as(mut self, id: &AttemptId) -> Option<Unfinished> {
        self.keys.extend((self.has_record && !self.keys.is_empty()).then(|| id.0.clone()));
        (self.has_record || !self.keys.is_empty())
            .then(|| Unfinished { id: id.clone(), keys: self.keys })
    }

    fn add(&mut self, keys: &[Key]) {
        self.keys.extend_from_slice(keys);
        self.keys.sort();
        self.keys.dedup();
    }

    fn strike(&mut self, keys: &[Key]) {
        self.keys.retain(|key| keys.binary_search(key).is_err());
    }
}

impl Run<'_> {
    /// Notes that the attempt may have locked or claimed `keys`.
    pub(super) fn enter_keys(&mut self, id: &AttemptId, keys: &[Key]) -> Result<(), Stop> {
        self.update_entry(id, |entry| entry.add(keys))
    }

    /// Notes that the attempt has been decided on `keys`, which stay locked only if it is staged.
    pub(super) fn enter_record(
        &mut self,
        id: &AttemptId,
        keys: &[Key],
        is_staged: bool,
    ) -> Result<(), Stop> {
        self.update_entry(id, |entry| {
            entry.has_record = true;
            if is_staged { entry.add(keys) } else { entry.strike(keys) }
        })
    }

    /// Notes that the attempt has given up `keys`.
    pub(super) fn strike_keys(&mut self, id: &AttemptId, keys: &[Key]) {
        _ = self.update_entry(id, |entry| entry.strike(keys));
    }

    /// Notes that the attempt's record is gone.
    pub(super) fn strike_record(&mut self, id: &AttemptId) {
        _ = self.update_entry(id, |entry| entry.has_record = false);
    }

    /// It fails only if the entry grows.
    fn update_entry(
        &mut self,
        id: &AttemptId,
        update: impl FnOnce(&mut Entry),
    ) -> Result<(), Stop> {
        let cell = bucket_cell(id);
        let pending = self
            .effects
            .iter()
            .rfind(|(written, _)| *written == cell)
            .map(|(_, bucket)| bucket.clone());
        let before = pending.unwrap_or_else(|| self.cells.get(&cell));
        let mut bucket = before.as_deref().map(decode).unwrap_or_default();
        let at = bucket.iter().position(|entry| entry.id == *id);
        let mut entry = at.map(|at| Entry::of(bucket.remove(at))).unwrap_or_default();
        update(&mut entry);
        // A lock resolver must be able to name them all in one release.
        require(entry.keys.len() < limits::STEP_KEYS)?;
        let at = at.unwrap_or(bucket.len());
        bucket.splice(at..at, entry.listed_as(id));
        let after = (!bucket.is_empty()).then(|| encode(&bucket));
        let [bytes_before, bytes] = [&before, &after].map(|it| it.as_ref().map_or(0, Bytes::len));
        if bytes > bytes_before.max(BUCKET_BYTES) {
            return Err(Stop::LedgerIsFull);
        }
        if after != before {
            self.effects.retain(|(written, _)| *written != cell);
            self.effects.push((cell, after));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::transaction::{Step, StepReply};
    use crate::{Executor, Outcome};

    #[test]
    fn scans_find_the_oldest_attempt_behind_more_than_one_of_them_reads() {
        let entry = |born_ms, count| Unfinished {
            id: AttemptId::new(b"tag", born_ms, 1, 1),
            keys: vec![Key::user(&[b'k'; 4_000]); count],
        };
        let mut cells = BTreeMap::from([(vec![LEDGER, 200], encode(&vec![entry(1, 1)]))]);
        let long = encode(&vec![entry(2, 50)]);
        cells.extend((0..100).map(|number| (vec![LEDGER, number], long.clone())));
        let (mut executor, scan) = (Executor::default(), Step::scan_ledger(0, 1));
        let finds_it = |turn: &u64| {
            let outcome = executor.execute(&scan, Default::default(), turn * 512, &cells);
            let Outcome::Done { reply, .. } = outcome else { panic!("it was not answered") };
            let reply = StepReply::decode(&reply);
            matches!(reply, Some(StepReply::Unfinished(it)) if it[0] == entry(1, 1))
        };
        assert!((0..10).filter(finds_it).count() >= 2);
    }
}
