//! A store and a log that have far more files than they may keep open.

use onetrip_commands::Cells;
use onetrip_protocol::replica::{ApplyBatch, Store};
use onetrip_storage::LogPage;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::store::{apply_batch, drop_page_cache, freeze, watch};
use super::*;

const OPEN_FILES: usize = 48;
/// The manifest, the lock, the files that are being written, and so on.
const OTHER_FILES: usize = 32;
const ROUNDS: u64 = 300;

fn open_under(dir: &Path) -> usize {
    let open = fs::read_dir("/proc/self/fd").unwrap().flatten();
    open.filter(|fd| fs::read_link(fd.path()).is_ok_and(|file| file.starts_with(dir))).count()
}

#[test]
fn all_data_is_read_back_through_few_open_files() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().canonicalize().unwrap();
    let open = || {
        // No purge and no sweep may make the files fewer.
        let (purge_every, spare_blob_files) = (Duration::from_secs(3600), ROUNDS);
        let settings =
            DiskSettings { open_files: OPEN_FILES, purge_every, spare_blob_files, ..settings() };
        Disk::open(&path, settings, Arc::new(|error| panic!("{error}"))).unwrap()
    };
    let name = |round: u64| (round | 1 << 62).to_be_bytes();
    // Values that compress well look like an old release's small blobs, which a start sweeps.
    let value = |round: u64| {
        let mut value = vec![0; 40_000];
        SmallRng::seed_from_u64(round).fill_bytes(&mut value);
        Bytes::from(value)
    };
    let entries = |round| vec![Entry { data: value(round), ..entry(round, 1) }];
    let disk = open();
    let cells = found(&disk, 0);
    for round in 1..=ROUNDS {
        save(&disk, 0, Save { entries: entries(round), ..Save::default() });
        let packs = vec![(name(round).to_vec(), Some(value(round)))];
        disk.apply_batch(cells, ApplyBatch { packs, ..apply_batch(round) }, watch().0);
        drop(freeze(&disk, cells));
        disk.flush().unwrap();
    }
    let check = |disk: Arc<Disk>| {
        drop_page_cache(&path);
        let view = disk.view(cells).unwrap();
        for round in 1..=ROUNDS {
            view.allow_disk_reads(false);
            let hasty = view.get(&name(round));
            assert!(view.take_missed() || hasty == Some(value(round)));
            view.allow_disk_reads(true);
            assert_eq!(view.get(&name(round)), Some(value(round)));
            let page = disk.read_log((0, cells), (round, round + 1), u64::MAX).unwrap();
            assert!(page == LogPage::Entries(entries(round)));
        }
        for part in ["log", "store"] {
            assert!(fs::read_dir(path.join(part)).unwrap().count() > 2 * OPEN_FILES);
        }
        assert!(open_under(&path) <= OPEN_FILES + OTHER_FILES, "{}", open_under(&path));
    };
    check(disk);
    check(open());
}
