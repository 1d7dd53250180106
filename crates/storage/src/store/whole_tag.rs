//! Reads a tag's cells in one walk, once several have been asked for one by one.
//!
//! A login reads dozens of a player's keys. Each lookup asks every level's filter and index anew,
//! so together they take ten times as long as a walk over the same few blocks.

use std::ops::Range;

use bytes::Bytes;
use rust_rocksdb::{DB, ReadOptions};

use super::id::tag_prefix;
use super::page_cache;

/// A purchase reads fewer cells than this.
const LOOKUPS_BEFORE_A_WALK: u32 = 6;
/// A tag may have any number of cells, so a walk stops at either of these.
const MOST_CELLS: usize = 128;
const MOST_BYTES: usize = 96 << 10;

/// The tag that was last read through one view.
#[derive(Default)]
pub struct WholeTag {
    prefix: Vec<u8>,
    /// RocksDB's count of writes at the first of the lookups. Any write makes all of this void.
    sequence: u64,
    lookups: u32,
    walked: Option<Walked>,
}

struct Walked {
    bytes: Bytes,
    /// Where each key and its value are in `bytes`, in order.
    cells: Vec<(Range<usize>, Range<usize>)>,
    /// The tag has no other cells. Otherwise it has none before the last of these.
    is_whole: bool,
}

impl WholeTag {
    /// The value of `key` if a walk has found it, or `Some(None)` if that has found none.
    pub fn get(
        &mut self,
        db: &DB,
        key: &[u8],
        options: impl FnOnce() -> ReadOptions,
    ) -> Option<Option<Bytes>> {
        let (prefix, sequence) = (tag_prefix(key)?, db.latest_sequence_number());
        if self.sequence != sequence || self.prefix != prefix {
            prefix.clone_into(&mut self.prefix);
            (self.sequence, self.lookups, self.walked) = (sequence, 0, None);
        }
        self.lookups = self.lookups.saturating_add(1);
        if self.lookups == LOOKUPS_BEFORE_A_WALK {
            self.walked = walk(db, prefix, options());
        }
        let Walked { bytes, cells, is_whole } = self.walked.as_ref()?;
        match cells.binary_search_by(|(name, _)| bytes[name.clone()].cmp(key)) {
            // A value in a blob file was left there, and looks empty.
            Ok(at) => {
                Some(Some(Some(bytes.slice(cells[at].1.clone())).filter(|it| !it.is_empty())?))
            }
            Err(at) => (*is_whole || at < cells.len()).then_some(None),
        }
    }
}

/// `None` if it fails. The lookups then say why, if that concerns them.
fn walk(db: &DB, prefix: &[u8], mut options: ReadOptions) -> Option<Walked> {
    options.set_prefix_same_as_start(true);
    options.set_allow_unprepared_value(true);
    options.set_max_skippable_internal_keys(MOST_CELLS as u64);
    let (mut cursor, refusals) = (db.raw_iterator_opt(options), page_cache::refusals());
    let (mut bytes, mut cells) = (Vec::with_capacity(MOST_BYTES / 2), Vec::new());
    cursor.seek(prefix);
    while let Some((key, value)) = cursor.item()
        && cells.len() < MOST_CELLS
        && bytes.len() < MOST_BYTES
    {
        let [key, value] = [key, value].map(|part| {
            bytes.extend_from_slice(part);
            bytes.len() - part.len()..bytes.len()
        });
        cells.push((key, value));
        cursor.next();
    }
    let is_sound = page_cache::forget_refusals_since(refusals) == 0 && cursor.status().is_ok();
    is_sound.then(|| Walked { bytes: bytes.into(), cells, is_whole: !cursor.valid() })
}
