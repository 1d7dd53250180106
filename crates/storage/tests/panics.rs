//! Damage that shows as a panic. A hook for those serves the whole process, hence a test file of
//! its own.

use std::fs;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::replica::Save;
use onetrip_protocol::replica::raft::Entry;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave, StorageError};

fn append(disk: &Disk, shard: u16, index: u64, data: Vec<u8>, compact_log_below: Option<u64>) {
    let entries = vec![Entry { index, data: data.into(), ..Entry::default() }];
    let save = Save { entries, compact_log_below, ..Save::default() };
    let (synced, wait) = mpsc::channel();
    disk.save(vec![ShardSave { shard, save, snapshot_cells: None }], move || _ = synced.send(()));
    wait.recv().unwrap();
}

#[test]
fn a_damaged_copy_that_is_rewritten_is_called_damaged() {
    let (tell, heard) = mpsc::channel();
    let (usual, tell_panic) = (std::panic::take_hook(), tell.clone());
    std::panic::set_hook(Box::new(move |panic| {
        _ = tell_panic.send(StorageError::of_panic(panic, false));
        usual(panic)
    }));
    let dir = tempfile::tempdir().unwrap();
    let purge_every = Duration::from_millis(1);
    let settings = DiskSettings { log_bytes: 1 << 20, purge_every, ..DiskSettings::new(8 << 20) };
    let disk =
        Disk::open(dir.path(), settings, Arc::new(move |it| _ = tell.send(Some(it)))).unwrap();
    let new = |shard| NewReplica::empty(shard, ReplicaId::new(1, 0, 0));
    disk.create(&[new(0), new(1), new(2)]).unwrap();
    append(&disk, 1, 1, b"the first copy".to_vec(), None);

    // Shard 0 turns the log over. Shard 2 gives nothing up, so its copies grow and none is dead.
    let (copies, began) = (dir.path().join("log/0000000000000001.rewrite"), Instant::now());
    let mut is_damaged = false;
    for index in 1.. {
        assert!(began.elapsed() < Duration::from_secs(300), "the copies were never rewritten");
        append(&disk, 0, index, vec![0; 40_000], Some(index));
        if is_damaged {
            let next = disk.load(2).unwrap().unwrap().saved.log.map_or(1, |(_, last)| last + 1);
            append(&disk, 2, next, vec![0; 4000], None);
        } else if let Some(at) = fs::read(&copies).unwrap().windows(5).position(|it| it == b"first")
        {
            let file = fs::File::options().write(true).open(&copies).unwrap();
            std::os::unix::fs::FileExt::write_all_at(&file, b"worst", at as u64).unwrap();
            is_damaged = true;
        }
        if let Ok(damage) = heard.try_recv() {
            return assert!(matches!(damage, Some(StorageError::Corrupt(_))), "{damage:?}");
        }
    }
}
