//! Lets the records of aborted attempts expire.
//!
//! A decision can arrive after any delay, so its abort cannot just be dropped when some clock says
//! so. It is replaced: whenever such a record expires, the shard's *horizon* moves up to that
//! attempt's birth, and no attempt born at or before the horizon may commit. A wrong clock then
//! costs a retry, nothing more.

use bytes::Bytes;

use super::{AttemptId, is_record};
use crate::keyspace::layout::HORIZON;
use crate::{Cells, Effects, Key};

pub const HORIZON_CELL: &[u8] = &[HORIZON];

fn decode(cell: &[u8]) -> u64 {
    u64::from_be_bytes(cell.try_into().expect("a stored horizon is well formed"))
}

/// The horizon, if `id` does not lie beyond it.
pub fn forbidding(id: &AttemptId, cells: &dyn Cells) -> Option<u64> {
    cells
        .get(HORIZON_CELL)
        .map(|cell| decode(&cell))
        .filter(|&horizon_ms| id.born_ms() <= horizon_ms)
}

/// Call with the effects that remove `key` because it is overdue.
pub fn note_expiry(key: &Key, cells: &dyn Cells, effects: &mut Effects) {
    if !is_record(key) {
        return;
    }
    let pending =
        effects.iter().rfind(|(cell, _)| cell == HORIZON_CELL).and_then(|(_, value)| value.clone());
    let before_ms = pending.or_else(|| cells.get(HORIZON_CELL)).map_or(0, |cell| decode(&cell));
    let horizon_ms = before_ms.max(AttemptId(key.clone()).born_ms());
    effects.push((HORIZON_CELL.to_vec(), Some(Bytes::copy_from_slice(&horizon_ms.to_be_bytes()))));
}
