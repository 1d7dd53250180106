//! A scan that can be stopped among deleted cells.
//!
//! RocksDB's iterator passes any number of tombstones in one call. It can be told to give up after
//! so many, and then still holds the name that it had reached. The Rust wrapper hides that name, so
//! this uses the C interface. That interface does not promise the name either, so a test pins it.

use std::ffi::{CStr, c_char};
use std::ptr;

use onetrip_commands::{DELETED_PER_PAUSE, VisitOrPause};
use rust_rocksdb::{AsRawPtr, DB, ReadTier, ffi_raw as ffi};

use super::id::is_within_a_tag;

/// How RocksDB says that it has given up among deleted cells.
pub const TOO_MANY_SKIPPED: &str = "Too many internal keys skipped";

pub enum Stopped {
    /// It needed the disk, and was not allowed to read it.
    NotCached,
    Failed(String),
}

/// See [`onetrip_commands::Cells::scan_resumably`].
pub fn scan(
    db: &DB,
    from: &[u8],
    until: &[u8],
    disk_allowed: bool,
    visit: VisitOrPause,
) -> Result<(), Stopped> {
    let mut cursor = Cursor::new(db, from, until, disk_allowed);
    cursor.seek(from);
    loop {
        while let Some(value) = cursor.value() {
            if !visit(cursor.key(), Some(value)) {
                return Ok(());
            }
            cursor.next();
        }
        match cursor.error() {
            None => return Ok(()),
            Some(error) if error.contains(TOO_MANY_SKIPPED) => {}
            Some(error) if error.starts_with("Result incomplete") && !disk_allowed => {
                return Err(Stopped::NotCached);
            }
            Some(error) => return Err(Stopped::Failed(error)),
        }
        // RocksDB seeks past a key's older versions after skipping a few, so this is beyond the
        // last one visited.
        let reached = cursor.key().to_vec();
        if !visit(&reached, None) {
            return Ok(());
        }
        cursor.seek(&reached);
    }
}

/// Invariant: both pointers are live, and so are the database and the upper bound that they refer
/// to.
struct Cursor<'a> {
    iterator: *mut ffi::rocksdb_iterator_t,
    options: *mut ffi::rocksdb_readoptions_t,
    borrows: std::marker::PhantomData<&'a ()>,
}

impl<'a> Cursor<'a> {
    fn new(db: &'a DB, from: &[u8], until: &'a [u8], disk_allowed: bool) -> Cursor<'a> {
        let tier = if disk_allowed { ReadTier::All } else { ReadTier::BlockCache };
        // SAFETY: the cursor owns what is created here, and borrows `db` and `until`.
        unsafe {
            let options = ffi::rocksdb_readoptions_create();
            ffi::rocksdb_readoptions_set_read_tier(options, tier as i32);
            ffi::rocksdb_readoptions_set_iterate_upper_bound(
                options,
                until.as_ptr().cast(),
                until.len(),
            );
            ffi::rocksdb_readoptions_set_prefix_same_as_start(
                options,
                is_within_a_tag(from, until).into(),
            );
            ffi::rocksdb_readoptions_set_max_skippable_internal_keys(options, DELETED_PER_PAUSE);
            let iterator = ffi::rocksdb_create_iterator(db.as_raw_ptr(), options);
            Cursor { iterator, options, borrows: std::marker::PhantomData }
        }
    }

    fn seek(&mut self, key: &[u8]) {
        // SAFETY: it copies the key.
        unsafe { ffi::rocksdb_iter_seek(self.iterator, key.as_ptr().cast(), key.len()) }
    }

    /// There must be a value.
    fn next(&mut self) {
        // SAFETY: the iterator is at a cell.
        unsafe { ffi::rocksdb_iter_next(self.iterator) }
    }

    fn key(&self) -> &[u8] {
        let mut length = 0;
        // SAFETY: RocksDB is always built without assertions, and gives its own copy of the last
        // key that it met. It lasts until the iterator moves, which takes `&mut self`.
        unsafe { bytes(ffi::rocksdb_iter_key(self.iterator, &mut length), length) }
    }

    /// `None` if the iterator is at no cell.
    fn value(&self) -> Option<&[u8]> {
        let mut length = 0;
        // SAFETY: as for the key.
        unsafe {
            (ffi::rocksdb_iter_valid(self.iterator) != 0)
                .then(|| bytes(ffi::rocksdb_iter_value(self.iterator, &mut length), length))
        }
    }

    fn error(&self) -> Option<String> {
        let mut text = ptr::null_mut();
        // SAFETY: any text that it gives is a C string, and ours to free.
        unsafe {
            ffi::rocksdb_iter_get_error(self.iterator, &mut text);
            let error =
                (!text.is_null()).then(|| CStr::from_ptr(text).to_string_lossy().into_owned());
            ffi::rocksdb_free(text.cast());
            error
        }
    }
}

/// Unless `length` is zero, `start` must point at so many bytes, which last for `'a`.
unsafe fn bytes<'a>(start: *const c_char, length: usize) -> &'a [u8] {
    // SAFETY: as the caller has promised.
    if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(start.cast(), length) } }
}

impl Drop for Cursor<'_> {
    fn drop(&mut self) {
        // SAFETY: nothing uses them after this, and the iterator goes before the options that it
        // points into.
        unsafe {
            ffi::rocksdb_iter_destroy(self.iterator);
            ffi::rocksdb_readoptions_destroy(self.options);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_pauses_among_tombstones_at_names_from_which_a_scan_can_go_on() {
        let dir = tempfile::tempdir().unwrap();
        let db = DB::open_default(dir.path()).unwrap();
        let (keys, is_kept) =
            (0..20_000u32, |key: &u32| key.is_multiple_of(7_001) || key % 5_000 < 2);
        keys.clone().for_each(|key| db.put(key.to_be_bytes(), "old").unwrap());
        db.flush().unwrap();
        keys.clone()
            .filter(|key| !is_kept(key))
            .for_each(|key| db.delete(key.to_be_bytes()).unwrap());
        // The many versions of one key are skipped too, and must not make it appear twice.
        (0..5_000).for_each(|_| db.put(5_000u32.to_be_bytes(), "new").unwrap());

        let number = |key: &[u8]| u32::from_be_bytes(key.try_into().unwrap());
        for stops_at_pauses in [false, true] {
            let (mut found, mut last, mut from) = (Vec::new(), 0, Some(0u32));
            while let Some(start) = from.take() {
                let visit = &mut |key: &[u8], value: Option<&[u8]>| {
                    assert!((last..=last + DELETED_PER_PAUSE as u32).contains(&number(key)));
                    last = number(key);
                    found.extend(value.map(|_| last));
                    from = Some(last).filter(|_| stops_at_pauses && value.is_none());
                    from.is_none()
                };
                assert!(scan(&db, &start.to_be_bytes(), &[0xff], true, visit).is_ok());
            }
            assert_eq!(found, keys.clone().filter(is_kept).collect::<Vec<_>>());
        }
    }
}
