//! Which of a shard's cells a backup has. Restore points and salvages go by the same rule.

use anyhow::Result;
use onetrip_commands::flush::{FLUSH_CELL, Flush};

/// A backup's first cell of each shard, which holds the shard's
/// [`Periods`](onetrip_protocol::tokens::Periods). Later entries drop tokens by those. No store has
/// such a cell, no restore writes it, and nodes before 0.5.0 do not give it.
pub const PERIODS_CELL: &[u8] = b"\0periods";

/// It sorts after the name of every cell.
pub const AFTER_CELLS: &[u8] = &[u8::MAX];

/// Is given the name and the value of each cell.
pub type Write<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

/// Passes cells on to `write`, but not those of keys that a FLUSHDB has yet to delete. `get` reads
/// any cell of the same shard at the same index.
pub fn without_flushed<V: AsRef<[u8]>>(
    get: impl Fn(&[u8]) -> Result<Option<V>>,
    mut write: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<impl FnMut(&[u8], &[u8]) -> Result<()>> {
    let flush = get(FLUSH_CELL)?.map(|value| Flush::decode(value.as_ref()));
    Ok(move |name: &[u8], value: &[u8]| match &flush {
        Some(flush) if flush.try_covers(name, &get)? => Ok(()),
        _ => write(name, value),
    })
}
