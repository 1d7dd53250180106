//! Frees room on a disk that has too little for RocksDB's own compactions.
//!
//! RocksDB merges all the flushed files at once, and every other compaction of their keys waits for
//! that. It wants as much room as its inputs take, even if nearly all of them are discarded.

use rust_rocksdb::compaction::CompactionOptions;

use super::database::Database;
use super::id::CellsId;
use super::sets::{Dead, Deleted};
use crate::StorageError;

/// Merges as many of the oldest flushed files as there is room for, unless RocksDB is at work
/// itself. Says whether it did.
pub fn merge_some_flushed_files(db: &Database, file_bytes: u64) -> bool {
    if db.property("rocksdb.num-running-compactions") > 0 {
        return false;
    }
    let level = db.property("rocksdb.base-level") as i32;
    let mut files = db.rocks.live_files().unwrap_or_default();
    let mut bytes: u64 = files.iter().filter(|it| it.level == level).map(|it| it.size as u64).sum();
    files.retain(|file| file.level == 0);
    files.sort_unstable_by_key(|file| file.largest_seqno);
    let mut options = CompactionOptions::default();
    options.set_output_file_size_limit(file_bytes);
    let fitting = Vec::from_iter(files.iter().map_while(|file| {
        let fits = bytes + file.size as u64 <= db.headroom.most_input_bytes();
        bytes += if fits { file.size as u64 } else { 0 };
        fits.then_some(file.name.as_str())
    }));
    let _room = db.space.reserve(if fitting.is_empty() { 0 } else { bytes });
    // A failure has changed nothing, or RocksDB fails the next write with it.
    !fitting.is_empty() && db.rocks.compact_files(&options, fitting, level).is_ok()
}

/// Deletes the tables that hold only cells of one of these sets, which takes no room. Says whether
/// there were any. RocksDB does not count their values in blob files as garbage.
///
/// The sets' tombstones must be flushed.
pub fn delete_tables_of(db: &Database, deleted: &Deleted) -> Result<bool, StorageError> {
    let tables = db.rocks.live_files()?.into_iter().filter(|file| file.level > 0);
    let mut sets = Vec::from_iter(tables.filter_map(|file| {
        let (first, last) = (file.start_key?, file.end_key?);
        let cells = CellsId::of_key(&first)?;
        let (from, to) = inner_keys(cells);
        (from <= first && last <= to).then(|| deleted.proof_for(cells))?
    }));
    sets.sort_unstable_by_key(Dead::id);
    sets.dedup_by_key(|dead| dead.id());
    for dead in &sets {
        let (from, to) = inner_keys(dead.id());
        let outcome = db.removals.count(|| db.rocks.delete_file_in_range(from, to));
        outcome.map_err(|error| db.alarm.raise(error))?;
        // A part of the tombstone may have gone with those tables, and cells that it hid remained.
        db.write_tombstone(dead)?;
    }
    Ok(!sets.is_empty())
}

/// These leave out the [note](super::staged::NOTE_CELL) and its part of the tombstone. If a note
/// came back after a crash, the remains of its set would pass for an unfinished copy.
fn inner_keys(cells: CellsId) -> (Vec<u8>, Vec<u8>) {
    (cells.key(&[0]), cells.key(&[u8::MAX]))
}
