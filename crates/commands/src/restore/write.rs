//! What becomes of each cell of a backup in the shard that it is restored into.
//!
//! Most are written as they are. The others meet what [clearing](super::clear) has left in the
//! shard, or mean something else there.

use bytes::Bytes;

use super::{is_header, key_of};
use crate::changes::Note;
use crate::functions::pasted::Pasted;
use crate::functions::{EDITION_CELL, Edition};
use crate::key::Space;
use crate::keyspace::{Header, Slot, Value, garbage, layout};
use crate::token::{self, TokenId};
use crate::wire::Reader;
use crate::{Cells, Effects, Key};

/// `None` if a cell is not valid.
pub fn effects(mut cells: Reader, shard: &dyn Cells) -> Option<Effects> {
    let mut effects = vec![Note::Restore.effect()];
    while !cells.0.is_empty() {
        let (cell, value) = (cells.bytes()?, Bytes::copy_from_slice(cells.bytes()?));
        let value = if TokenId::of_restored_cell(cell).is_some() {
            token::life_ms(&value)?;
            Some(value)
        } else if cell.first() == Some(&layout::TOLD_TIME) && value.len() == size_of::<u64>() {
            // Times sort as their bytes do.
            Some(value).filter(|restored| shard.get(cell).as_ref() < Some(restored))
        } else if cell == EDITION_CELL {
            // A restore that broke off may have left a later one in some shards.
            effects.extend(Edition::decode(&value)?.switch(shard));
            None
        } else if cell.first() == Some(&layout::LIBRARIES) {
            Some(value)
        } else if let key = key_of(cell)?
            && is_header(cell)
        {
            header(&key, value, shard, &mut effects)?
        } else if cell[0] == layout::GARBAGE_INDEX {
            // A backup leaves out a flushed key's header, so its generations may start afresh.
            Some(garbage::rewind(&value))
        } else {
            Some(value)
        };
        effects.extend(value.map(|value| (cell.to_vec(), Some(value))));
    }
    Some(effects)
}

/// The header to write, if any. `None` if it is not valid.
fn header(
    key: &Key,
    value: Bytes,
    shard: &dyn Cells,
    effects: &mut Effects,
) -> Option<Option<Bytes>> {
    let header = Header::decode(&value)?;
    if key.space() == Some(Space::Script) {
        let Header { value, expire_at_ms, .. } = Slot::load(key, shard).header;
        let kept = if let Value::String(kept) = value { Some(kept) } else { None };
        if let (true, Value::String(restored)) = (Pasted::is_key(key), &header.value) {
            let merged = Pasted::restore_over(restored.clone(), kept)?.map(Value::String);
            return Some(merged.and_then(|value| Header { value, ..header }.encode()));
        }
        // Gateways count on a script that is still here to last as long as they were told.
        let end_ms = |expire_at_ms: Option<u64>| expire_at_ms.unwrap_or(u64::MAX);
        if kept.is_some() && end_ms(expire_at_ms) > end_ms(header.expire_at_ms) {
            return Some(None);
        }
    }
    // The key may have changed since it was marked, so a WATCH from then must fail. Nor may an
    // element that was popped since be put back. The waits of that time have ended.
    if header.mark.is_some() || header.loan.is_some() || !header.line.is_empty() {
        let (mark, loan, timer, line) = Default::default();
        return Some(Header { mark, loan, timer, line, ..header }.encode());
    }
    // The old shard's age means nothing here, so its timers stay behind and start afresh.
    effects.extend(header.timer.map(|timer| timer.effect(key)));
    Some(Some(value))
}
