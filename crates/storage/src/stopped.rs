//! Reads the data folder of a stopped node, and changes nothing in it.
//!
//! Opening a log or a store mends what a crash has left. So both are opened in a temporary folder,
//! which has copies of all files but the store's tables and blob files, and links to those.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::replica::Saved;
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::state::STATE_CELL;

use crate::alarm::Alarm;
use crate::log::Log;
use crate::space::Space;
use crate::store::ReadOnlyStore;
use crate::temporary::TemporaryDir;
use crate::{CellsId, DiskSettings, LogPage, StorageError, folder};

/// A data folder that is open for reading.
pub struct StoppedDisk {
    log: Log,
    store: ReadOnlyStore,
    _copy: TemporaryDir,
}

impl StoppedDisk {
    /// It needs room under `TMPDIR` for a copy of the log.
    pub fn open(dir: &Path) -> Result<StoppedDisk, StorageError> {
        folder::format(dir)?;
        let copy = TemporaryDir::new()?;
        for part in ["log", "store"] {
            copy_or_link(&dir.join(part), &copy.path().join(part))
                .map_err(|error| StorageError::io(&format!("copying {part}/ to TMPDIR"), &error))?;
        }
        let alarm = Arc::new(Alarm::new(copy.path().into(), Arc::new(drop)));
        let purge_every = Duration::from_secs(u32::MAX.into());
        let settings = DiskSettings { purge_every, ..DiskSettings::new(256 << 20) };
        Ok(StoppedDisk {
            log: Log::open(
                &copy.path().join("log"),
                true,
                &settings,
                alarm,
                Space::new(copy.path(), &settings),
            )?,
            store: ReadOnlyStore::open(&copy.path().join("store"))?,
            _copy: copy,
        })
    }

    /// As [`crate::Disk::load`], but without the index of tokens.
    pub fn load(&self, shard: ShardId) -> Result<Option<(CellsId, Saved)>, StorageError> {
        let Some(record) = self.log.replica(shard) else { return Ok(None) };
        let state = self.store.get(record.cells, STATE_CELL)?.map(Bytes::from);
        Ok(Some((record.cells, Saved { state, ..self.log.saved(shard, &record)? })))
    }

    /// As [`crate::Disk::get`].
    pub fn value(&self, name: &str) -> Option<Vec<u8>> {
        self.log.value(name)
    }

    /// At least one of the entries from `from` through `last`.
    pub fn entries(
        &self,
        replica: (ShardId, CellsId),
        from: Index,
        last: Index,
    ) -> Result<Vec<Entry>, StorageError> {
        match self.log.history(replica, (from, last + 1), 8 << 20)? {
            LogPage::Entries(entries) if !entries.is_empty() => Ok(entries),
            _ => Err(StorageError::Corrupt(format!("log entry {from} is missing"))),
        }
    }

    /// The value of one cell.
    pub fn get(&self, cells: CellsId, cell: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.store.get(cells, cell)
    }

    /// Visits the cells from the first name and short of the second, while `visit` returns true.
    pub fn scan(
        &self,
        cells: CellsId,
        range: (&[u8], &[u8]),
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StorageError> {
        self.store.scan(cells, range, visit)
    }
}

fn copy_or_link(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for file in fs::read_dir(from.canonicalize()?)? {
        let file = file?;
        let (original, copy) = (file.path(), to.join(file.file_name()));
        if original.extension().is_some_and(|kind| kind == "sst" || kind == "blob") {
            std::os::unix::fs::symlink(original, copy)?;
        } else if original.is_file() {
            // The original may be read-only, which `fs::copy` would pass on.
            io::copy(&mut fs::File::open(original)?, &mut fs::File::create(copy)?)?;
        }
    }
    Ok(())
}
