//! The data folder, through its public face.

#[cfg(target_env = "gnu")]
mod clock;
mod compression;
mod damage;
mod history;
mod image;
mod log;
mod open_files;
mod purges;
mod store;
mod stream;

use std::fs;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{Save, StreamBatch, StreamedRecord};
use onetrip_storage::{CellsId, Disk, DiskSettings, NewReplica, ShardSave, StorageError};

use self::image::copy_folder;

/// So small that files rotate and buffers flush within a test.
fn settings() -> DiskSettings {
    DiskSettings { log_bytes: 1 << 20, ..DiskSettings::new(8 << 20) }
}

fn try_open(dir: &Path) -> Result<Arc<Disk>, StorageError> {
    Disk::open(dir, settings(), Arc::new(|error| panic!("{error}")))
}

fn open(dir: &Path) -> Arc<Disk> {
    try_open(dir).unwrap()
}

fn found(disk: &Disk, shard: ShardId) -> CellsId {
    let id = ReplicaId::new(1, 0, shard.into());
    disk.create(&[NewReplica {
        shard,
        id,
        state: Some(Bytes::from("founded")),
        cells: Vec::new(),
    }])
    .unwrap();
    disk.load(shard).unwrap().unwrap().cells
}

fn entry(index: u64, term: u64) -> Entry {
    Entry { index, term, data: format!("{index}/{term} ").repeat(100).into(), ..Entry::default() }
}

fn entries(indexes: std::ops::RangeInclusive<u64>, term: u64) -> Vec<Entry> {
    indexes.map(|index| entry(index, term)).collect()
}

fn save(disk: &Disk, shard: ShardId, save: Save) {
    save_all(disk, vec![ShardSave { shard, save, snapshot_cells: None }]);
}

fn save_all(disk: &Disk, saves: Vec<ShardSave>) {
    save_round(disk, saves, None);
}

fn save_round(disk: &Disk, saves: Vec<ShardSave>, records: Option<StreamBatch>) {
    let (synced, wait) = mpsc::channel();
    disk.queue_save(saves, records, move || synced.send(()).unwrap());
    disk.wake_log();
    wait.recv().unwrap();
}

fn wait_until_log_is_within_its_bound(disk: &Disk) {
    let started = Instant::now();
    while let bytes = disk.stats().log_bytes
        && bytes > settings().log_bytes
    {
        assert!(
            started.elapsed() < Duration::from_secs(120),
            "old files were never purged: the log has {bytes} bytes"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}
