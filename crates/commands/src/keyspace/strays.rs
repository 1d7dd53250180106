//! Removes the cells of the expiry index that no key needs.
//!
//! A key whose life is extended keeps its cell at the [earlier time](super::expiry), which its
//! header no longer has. So deleting the key leaves that cell, and with it the key's name, until
//! that time comes. Erasure cannot wait so long.

use super::{Slot, layout};
use crate::{Cells, Sweep, panics};

/// A step ends once it has read about this much.
const STEP_BYTES: usize = 1 << 20;

/// Looks at up to `limit` of the cells that are not due yet, from `from` on.
pub fn sweep(now_ms: u64, from: &[u8], limit: usize, cells: &dyn Cells) -> Sweep {
    let (start, until) = (layout::expiry_cell(now_ms, b""), [layout::EXPIRY_INDEX + 1]);
    let from = from.max(&start);
    let (mut filed, mut next) = (Vec::new(), None);
    cells.scan_resumably(from, &until, &mut |cell, value| {
        match value {
            Some(_) if filed.len() < limit => filed.push(cell.to_vec()),
            _ => next = (cell > from).then(|| cell.to_vec()),
        }
        next.is_none()
    });
    let (mut sweep, mut bytes) = (Sweep::default(), 0);
    for cell in filed {
        if bytes > STEP_BYTES {
            next = Some(cell);
            break;
        }
        let key = layout::key_of_expiry_cell(&cell);
        let Ok(header) = panics::contain(|| Slot::load(&key, cells).header) else { continue };
        bytes += cell.len() + header.value.string_bytes();
        sweep.effects.extend(header.expire_at_ms.is_none().then_some((cell, None)));
    }
    Sweep { more: next.is_some(), resume_from: next.unwrap_or_default(), ..sweep }
}
