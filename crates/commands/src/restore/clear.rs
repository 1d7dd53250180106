//! Emptying a shard behind its shut gate, so that a restore leaves only what its backup holds.
//!
//! FLUSHDB would not do, since it spares ONCE tokens and the watch marks of absent keys. This
//! deletes cells as they come, which is safe because no command or sweep looks at a key until the
//! gate opens. What stays is true whichever data the shard holds:
//!
//! - The cluster's own keys, which are in no backup.
//! - Loaded scripts, which are named by their contents, and which gateways know to be there.
//! - The libraries of functions, until the backup's take the places of those that they clash with.
//! - The transactions' records, their ledger and the horizon. They refuse an old attempt's late
//!   decision, and other shards may still need them to release its locks.
//! - The times that TIME has told, so that it does not go back.

use bytes::Bytes;

use super::{PROGRESS_CELL, key_of};
use crate::changes::Note;
use crate::custody::Custody;
use crate::flush::Flush;
use crate::key::Space;
use crate::keyspace::layout;
use crate::{Cell, Cells, Effects, token};

/// The first bytes of the names of the cells that belong to keys, in order.
const RANGES: [u8; 4] =
    [layout::TAGS, layout::EXPIRY_INDEX, layout::TIMER_INDEX, layout::GARBAGE_INDEX];
/// Bounds on what one step reads.
const STEP_CELLS: usize = 8_192;
const STEP_BYTES: usize = 1 << 20;

pub enum Progress {
    /// A transaction has yet to release a key, or a flush to end.
    Waiting,
    More(Effects),
    /// These are the last effects.
    Cleared(Effects),
}

pub fn step(restore: u64, cells: &dyn Cells) -> Progress {
    if Flush::under_way(cells).is_some() || Flush::locked_key(cells).is_some() {
        return Progress::Waiting;
    }
    let id = restore.to_be_bytes();
    let reached = cells.get(PROGRESS_CELL).and_then(|it| Some(it.strip_prefix(&id)?.to_vec()));
    let reached = reached.unwrap_or_default();
    // The feed cannot tell of these deletions, so it ends here.
    let mut effects = vec![Note::Restore.effect()];
    let (mut seen, mut bytes, mut stopped_at) = (0, 0, None::<Cell>);
    for range in RANGES.into_iter().filter(|&range| reached < vec![range + 1]) {
        let from = reached.clone().max(vec![range]);
        cells.scan_resumably(&from, &[range + 1], &mut |cell, value| {
            let is_full = seen >= STEP_CELLS || bytes >= STEP_BYTES;
            if is_full || value.is_none() && cell > &from[..] {
                stopped_at = Some(cell.to_vec());
            } else if let Some(value) = value {
                (seen, bytes) = (seen + 1, bytes + cell.len() + value.len());
                effects.extend((!stays(cell)).then(|| (cell.to_vec(), None)));
            }
            stopped_at.is_none()
        });
        if let Some(next) = &stopped_at {
            effects.push((PROGRESS_CELL.to_vec(), Some(Bytes::from([&id[..], next].concat()))));
            return Progress::More(effects);
        }
    }
    effects.extend([(PROGRESS_CELL.to_vec(), None), token::drop_packs()]);
    Progress::Cleared(effects)
}

fn stays(cell: &[u8]) -> bool {
    let space = key_of(cell).filter(|key| Custody::of(key).is_none()).and_then(|key| key.space());
    matches!(space, Some(Space::System | Space::Script | Space::Decision))
}
