//! A power cut at each fsync of a large commit, on a disk that keeps unsynced blocks in any order.
//!
//! This program defines its own `fdatasync`, which the linker prefers to libc's, hence a test file
//! of its own.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::replica::Save;
use onetrip_protocol::replica::raft::Entry;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave, StorageError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const BLOCK: usize = 4096;
const SAVES: u64 = 8;
/// Together, several of the log's batches.
const ENTRY_BYTES: usize = 400 << 10;

/// The files of the log's folder.
type Image = BTreeMap<OsString, Vec<u8>>;

/// While set: the log's folder, and how it looked as each of its fsyncs began.
static WATCHED: Mutex<Option<(PathBuf, Vec<Image>)>> = Mutex::new(None);

#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: libc::c_int) -> libc::c_int {
    if let Some((dir, images)) = &mut *WATCHED.lock().unwrap()
        && fs::read_link(format!("/proc/self/fd/{fd}")).is_ok_and(|path| path.starts_with(&dir))
    {
        images.push(image_of(dir));
    }
    // SAFETY: the call takes no pointers.
    unsafe { libc::syscall(libc::SYS_fdatasync, fd) as libc::c_int }
}

fn image_of(dir: &Path) -> Image {
    let files = fs::read_dir(dir).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
}

fn open(dir: &Path) -> Result<Arc<Disk>, StorageError> {
    Disk::open(dir, DiskSettings::new(8 << 20), Arc::new(|error| panic!("{error}")))
}

fn entry(index: u64) -> Entry {
    let mut data = vec![0; ENTRY_BYTES];
    SmallRng::seed_from_u64(index).fill(&mut data[..]);
    Entry { index, term: 1, data: data.into(), ..Entry::default() }
}

/// Saves those entries in one commit, and waits until it is confirmed.
fn commit(disk: &Disk, indexes: impl Iterator<Item = u64>) {
    let save = |index| Save { entries: vec![entry(index)], ..Save::default() };
    let saves =
        indexes.map(|index| ShardSave { shard: 0, save: save(index), snapshot_cells: None });
    let (synced, wait) = mpsc::channel();
    disk.save(saves.collect(), move || synced.send(()).unwrap());
    wait.recv().unwrap();
}

/// Makes `dir` hold what was `written`, except that each block may still be as it was when last
/// `synced`.
fn cut_power(dir: &Path, synced: &Image, written: &Image, mut is_lost: impl FnMut() -> bool) {
    fs::remove_dir_all(dir).unwrap();
    fs::create_dir(dir).unwrap();
    for (name, new) in written {
        let (mut old, mut kept) = (synced.get(name).cloned().unwrap_or_default(), new.clone());
        old.resize(new.len(), 0);
        for (block, old) in kept.chunks_mut(BLOCK).zip(old.chunks(BLOCK)) {
            if block != old && is_lost() {
                block.copy_from_slice(old);
            }
        }
        fs::write(dir.join(name), kept).unwrap();
    }
}

#[test]
fn a_power_cut_in_a_large_commit_is_no_damage_and_loses_nothing_confirmed() {
    let dir = tempfile::tempdir().unwrap();
    let log_dir = dir.path().canonicalize().unwrap().join("log");
    let disk = open(dir.path()).unwrap();
    disk.create(&[NewReplica::empty(0, ReplicaId::new(1, 0, 0))]).unwrap();
    commit(&disk, 1..=1);
    *WATCHED.lock().unwrap() = Some((log_dir.clone(), vec![image_of(&log_dir)]));
    commit(&disk, 2..=1 + SAVES);
    let (_, images) = WATCHED.lock().unwrap().take().unwrap();
    drop(disk);
    assert!(images.len() > 1, "no fsync was seen");

    let mut random = SmallRng::seed_from_u64(1);
    for (sync, pair) in images.windows(2).enumerate() {
        for share_lost in [0.0, 0.002, 0.005, 0.01, 0.01, 0.05, 0.5, 1.0] {
            cut_power(&log_dir, &pair[0], &pair[1], || random.random_bool(share_lost));
            let disk = open(dir.path())
                .unwrap_or_else(|error| panic!("at fsync {sync}, losing {share_lost}: {error}"));
            let replica = disk.load(0).unwrap().unwrap();
            let (first, last) = replica.saved.log.expect("the confirmed entry is there");
            assert_eq!(first, 1);
            assert!(
                replica.log.entries(1, last + 1, u64::MAX).into_iter().eq((1..=last).map(entry))
            );
        }
    }
}
