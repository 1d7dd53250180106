//! An ordered map in temporary files, for tools whose data may not fit in memory.

use rust_rocksdb::{DB, DBCompressionType, IteratorMode, Options, ReadOptions, WriteBatch};

use crate::StorageError;
use crate::temporary::TemporaryDir;

/// It lives under `TMPDIR` until it is dropped. Many threads may use it at once.
pub struct Scratch {
    rocks: DB,
    _dir: TemporaryDir,
}

/// A key and its value.
pub type Pair = (Box<[u8]>, Box<[u8]>);

impl Scratch {
    /// Makes an empty one.
    pub fn new() -> Result<Scratch, StorageError> {
        let (dir, mut options) = (TemporaryDir::new()?, Options::default());
        options.create_if_missing(true);
        options.increase_parallelism(8);
        options.set_max_write_buffer_number(4);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_max_open_files(256);
        Ok(Scratch { rocks: DB::open(&options, dir.path())?, _dir: dir })
    }

    /// Sets these keys, in order.
    pub fn put_all(
        &self,
        pairs: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
    ) -> Result<(), StorageError> {
        let mut batch = WriteBatch::default();
        pairs.into_iter().for_each(|(key, value)| batch.put(key, value));
        Ok(self.rocks.write_without_wal(&batch)?)
    }

    /// The value of one key.
    pub fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.rocks.get(key)?)
    }

    /// The keys in `from..until`, in order.
    pub fn range(
        &self,
        from: Vec<u8>,
        until: Vec<u8>,
    ) -> impl Iterator<Item = Result<Pair, StorageError>> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(from..until);
        self.rocks.iterator_opt(IteratorMode::Start, options).map(|pair| Ok(pair?))
    }
}
