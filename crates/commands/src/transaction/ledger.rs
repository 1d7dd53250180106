//! The list of attempts that have left something on this shard: locks, claims or a commit record.
//!
//! It is spread over a fixed set of cells, so that reading it never walks over the tombstones of past
//! transactions. Unrelated steps share those cells, which is sound because no write's reply depends on them.

use serde::{Deserialize, Serialize};

use super::{AttemptId, Run, encode};
use crate::keyspace::layout::LEDGER;
use crate::{Cells, Key};

/// A survey ends after about this much. The next one gets further, once these are dealt with.
const SURVEY_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    pub id: AttemptId,
    /// Those that it may have locked or claimed here.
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
        bytes < SURVEY_BYTES
    });
    all
}

impl Run<'_> {
    /// Sets an attempt's entry, or with `None` removes it.
    pub(super) fn enter(&mut self, id: &AttemptId, keys: Option<Vec<Key>>) {
        let cell = vec![LEDGER, id.name().iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte))];
        let pending =
            self.effects.iter().rfind(|(written, _)| *written == cell).map(|(_, bucket)| bucket.clone());
        let before = pending.unwrap_or_else(|| self.cells.get(&cell));
        let mut bucket = before.as_deref().map(decode).unwrap_or_default();
        bucket.retain(|entry| entry.id != *id);
        bucket.extend(keys.map(|keys| Unfinished { id: id.clone(), keys }));
        let after = (!bucket.is_empty()).then(|| encode(&bucket));
        if after != before {
            self.effects.retain(|(written, _)| *written != cell);
            self.effects.push((cell, after));
        }
    }
}
