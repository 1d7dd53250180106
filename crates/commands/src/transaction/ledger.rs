//! The list of attempts that have left something on this shard: locks, claims or a commit record.
//!
//! It is spread over a fixed set of cells, so that reading it never walks over the tombstones of
//! past transactions. Unrelated steps share those cells, which is sound because no write's reply
//! depends on them.

use serde::{Deserialize, Serialize};

use super::{AttemptId, Run, encode};
use crate::keyspace::layout::LEDGER;
use crate::{Cell, Cells, Key};

/// A scan ends after about this much. The next one gets further, once these are dealt with.
const SCAN_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    pub id: AttemptId,
    /// Those that it may have locked or claimed here. Until a staged decision's are released, its
    /// record is among them.
    pub keys: Vec<Key>,
}

/// A shard with no such cell has no unfinished transaction.
pub fn is_ledger(cell: &[u8]) -> bool {
    cell.first() == Some(&LEDGER)
}

fn decode(bucket: &[u8]) -> Vec<Unfinished> {
    postcard::from_bytes(bucket).expect("a stored ledger is well formed")
}

pub fn list(cells: &dyn Cells) -> Vec<Unfinished> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    cells.scan(&[LEDGER], &[LEDGER + 1], &mut |_, bucket| {
        all.extend(decode(bucket));
        bytes += bucket.len();
        bytes < SCAN_BYTES
    });
    all
}

/// A key that some attempt may have locked or claimed here. Unlike [`list`], it reads on past any
/// number of attempts that have only a record.
pub fn any_key(cells: &dyn Cells) -> Option<Key> {
    let mut found = None;
    cells.scan(&[LEDGER], &[LEDGER + 1], &mut |_, bucket| {
        found = decode(bucket).into_iter().find_map(|attempt| attempt.keys.into_iter().next());
        found.is_none()
    });
    found
}

/// The attempts with keys here, from the cell numbered `from` on, and the cell to go on from if the
/// scan has ended early.
pub fn holders(from: u8, cells: &dyn Cells) -> (Vec<AttemptId>, Option<u8>) {
    let (mut holders, mut bytes, mut next) = (Vec::new(), 0, None);
    cells.scan(&[LEDGER, from], &[LEDGER + 1], &mut |cell, bucket| {
        let holding = decode(bucket).into_iter().filter(|attempt| !attempt.keys.is_empty());
        holders.extend(holding.map(|attempt| attempt.id));
        bytes += bucket.len();
        next = cell[1].checked_add(1).filter(|_| bytes >= SCAN_BYTES);
        next.is_none()
    });
    (holders, next)
}

fn bucket_cell(id: &AttemptId) -> Cell {
    vec![LEDGER, id.name().iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte))]
}

/// Those that the attempt may have locked or claimed here, in order.
pub fn keys_of(id: &AttemptId, cells: &dyn Cells) -> Vec<Key> {
    let bucket = cells.get(&bucket_cell(id)).as_deref().map(decode).unwrap_or_default();
    bucket.into_iter().find(|entry| entry.id == *id).map(|entry| entry.keys).unwrap_or_default()
}

impl Run<'_> {
    /// Sets an attempt's entry, or with `None` removes it.
    pub(super) fn enter(&mut self, id: &AttemptId, keys: Option<Vec<Key>>) {
        self.update_entry(id, |_| keys);
    }

    /// Notes that the attempt has no locks or claims here any more. If it has a record here, its
    /// entry stays.
    pub(super) fn enter_release(&mut self, id: &AttemptId) {
        let has_record = |keys: &Vec<Key>| keys.last().is_none_or(|last| *last == id.0);
        self.update_entry(id, |keys| keys.filter(has_record).map(|_| Vec::new()));
    }

    fn update_entry(
        &mut self,
        id: &AttemptId,
        update: impl FnOnce(Option<Vec<Key>>) -> Option<Vec<Key>>,
    ) {
        let cell = bucket_cell(id);
        let pending = self
            .effects
            .iter()
            .rfind(|(written, _)| *written == cell)
            .map(|(_, bucket)| bucket.clone());
        let before = pending.unwrap_or_else(|| self.cells.get(&cell));
        let mut bucket = before.as_deref().map(decode).unwrap_or_default();
        let at = bucket.iter().position(|entry| entry.id == *id);
        let keys = update(at.map(|at| bucket.remove(at).keys));
        let at = at.unwrap_or(bucket.len());
        bucket.splice(at..at, keys.map(|keys| Unfinished { id: id.clone(), keys }));
        let after = (!bucket.is_empty()).then(|| encode(&bucket));
        if after != before {
            self.effects.retain(|(written, _)| *written != cell);
            self.effects.push((cell, after));
        }
    }
}
