//! Removing overdue keys.
//!
//! Invariant: a key with a time to expire has a cell in the index at or before that time. So extending
//! a session's life writes nothing to the index; the sweep files the key again when it comes upon it.

use bytes::Bytes;

use super::{Header, Value, layout};
use crate::{Cells, Effects, Key, Sweep, limits, transaction};

/// A lock holds off expiry, so a locked key is looked at again after this.
const LOCKED_RETRY_MS: u64 = 1_000;

pub fn expire(key: &Key, cells: &dyn Cells) -> Effects {
    let mut effects = Effects::new();
    remove(key, &Header::of_cell(cells.get(&layout::header_cell(key)).as_ref()), cells, &mut effects);
    effects
}

fn remove(key: &Key, header: &Header, cells: &dyn Cells, effects: &mut Effects) {
    transaction::horizon::note_expiry(key, cells, effects);
    let cell = layout::header_cell(key);
    if matches!(header.value, Value::Hash(_)) {
        layout::scan_fields(cells, &cell, &mut |field, _| {
            effects.push((layout::field_cell(&cell, field), None));
            true
        });
    }
    effects.extend(header.expire_at_ms.map(|at_ms| (layout::expiry_cell(at_ms, key.as_bytes()), None)));
    effects.push((cell, None));
}

pub fn sweep(now_ms: u64, from: &[u8], limit: usize, cells: &dyn Cells) -> Sweep {
    let until = layout::expiry_cell(now_ms, b"");
    let from = from.max(&[layout::EXPIRY_INDEX]);
    let mut due = Vec::new();
    if from < &until[..] {
        cells.scan(from, &until, &mut |cell, _| {
            due.push(cell.to_vec());
            due.len() <= limit
        });
    }
    let mut sweep = Sweep { resume_from: until, ..Sweep::default() };
    let mut effect_bytes = 0;
    for (seen, cell) in due.into_iter().enumerate() {
        if seen == limit || effect_bytes > limits::EFFECT_BYTES / 8 {
            return Sweep { resume_from: cell, more: true, ..sweep };
        }
        let first_effect = sweep.effects.len();
        let key = layout::key_of_expiry_cell(&cell);
        let header = Header::of_cell(cells.get(&layout::header_cell(&key)).as_ref());
        if !header.is_overdue(now_ms) {
            let later = header
                .expire_at_ms
                .map(|at_ms| if at_ms < now_ms { now_ms + LOCKED_RETRY_MS } else { at_ms });
            sweep
                .effects
                .extend(later.map(|at_ms| (layout::expiry_cell(at_ms, key.as_bytes()), Some(Bytes::new()))));
        } else if !sweep.expired.contains(&key) {
            remove(&key, &header, cells, &mut sweep.effects);
            sweep.expired.push(key);
        }
        if sweep.effects[first_effect..].iter().rev().take(2).all(|(removed, _)| *removed != cell) {
            sweep.effects.push((cell, None));
        }
        effect_bytes += sweep.effects[first_effect..].iter().map(|(cell, _)| cell.len()).sum::<usize>();
    }
    sweep
}
