//! Reads a store that no node has open, without writing to it.

use std::path::Path;
use std::{fs, io};

use rust_rocksdb::metadata::{FileType, LiveFilesStorageInfoOptions};
use rust_rocksdb::{DB, Options, ReadOptions};

use super::id::{CellsId, PREFIX_BYTES};
use super::manifest;
use crate::StorageError;

pub(crate) struct ReadOnlyStore(DB);

impl ReadOnlyStore {
    /// It may mend the manifest in `dir`, but opens the tables and blob files only to read them.
    pub fn open(dir: &Path) -> Result<ReadOnlyStore, StorageError> {
        manifest::prepare(dir)?;
        let mut options = Options::default();
        options.set_max_open_files(32);
        Ok(ReadOnlyStore(DB::open_for_read_only(&options, dir, false)?))
    }

    /// RocksDB looks for its tables when it opens, but for a blob file only when it needs a value.
    pub fn check_blob_files(&self) -> Result<(), StorageError> {
        let files = self.0.get_livefiles_storage_info(&LiveFilesStorageInfoOptions::new())?;
        for file in files.iter().filter(|file| file.file_type() == FileType::BlobFile) {
            let name = file.relative_filename_lossy();
            match fs::metadata(self.0.path().join(&*name)) {
                Ok(found) if found.len() >= file.size() => {}
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(StorageError::io(&format!("examining store/{name}"), &error));
                }
                _ => {
                    return Err(StorageError::Corrupt(format!("store/{name} is missing or short")));
                }
            }
        }
        Ok(())
    }

    pub fn get(&self, cells: CellsId, cell: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(cells.key(cell))?)
    }

    pub fn scan(
        &self,
        cells: CellsId,
        (from, until): (&[u8], &[u8]),
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(cells.key(until));
        let mut cursor = self.0.raw_iterator_opt(options);
        cursor.seek(cells.key(from));
        while cursor.item().is_some_and(|(key, value)| visit(&key[PREFIX_BYTES..], value)) {
            cursor.next();
        }
        Ok(cursor.status()?)
    }
}
