//! The entries that are kept for the change feed.

use onetrip_storage::LogPage;

use super::*;

fn read(disk: &Disk, cells: CellsId, from: u64, until: u64) -> LogPage {
    disk.read_log((0, cells), (from, until), u64::MAX).unwrap()
}

#[test]
fn held_entries_outlast_their_compaction_and_a_restart_without_being_copied() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let cells = found(&disk, 0);
    disk.hold_log([(0, 10)].into());
    for first in (1..4000).step_by(20) {
        let entries = entries(first..=first + 19, 1);
        save(&disk, 0, Save { entries, compact_log_below: Some(first), ..Save::default() });
    }
    let lsn = disk.lsn();
    drop(disk);

    let disk = open(dir.path());
    disk.hold_log([(0, 10)].into());
    // Long enough for the ten purges after which raft-engine would copy them.
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(disk.lsn(), lsn, "holding must not hide an old disk");
    let files = fs::read_dir(dir.path().join("log")).unwrap().map(|file| file.unwrap().path());
    let copies = files.filter(|path| path.extension().is_some_and(|kind| kind == "rewrite"));
    assert!(
        copies.map(|path| path.metadata().unwrap().len()).sum::<u64>() < settings().log_bytes / 8
    );
    assert_eq!(read(&disk, cells, 10, 13), LogPage::Compacted { first: 11 });
    assert_eq!(read(&disk, cells, 11, 13), LogPage::Entries(entries(11..=12, 1)));

    // They go with the hold, though the replica has fallen idle, but only as far as it has given
    // them up.
    save(&disk, 0, Save { compact_log_below: Some(3990), ..Save::default() });
    disk.hold_log([].into());
    wait_until_log_is_within_its_bound(&disk);
    assert_eq!(read(&disk, cells, 11, 13), LogPage::Compacted { first: 3990 });
}

#[test]
fn a_backfill_begins_the_log_only_once_its_snapshot_is_installed() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let old = found(&disk, 0);
    let abandoned = disk.stage().id();
    disk.backfill_log(abandoned, entries(1..=30, 1)).unwrap();
    drop(disk);

    let disk = open(dir.path());
    let staged = disk.stage();
    staged.write([(onetrip_protocol::state::STATE_CELL, &b"as of 9"[..])]).unwrap();
    staged.make_durable().unwrap();
    let cells = staged.id();
    assert_ne!(cells, abandoned);
    disk.backfill_log(cells, entries(5..=9, 2)).unwrap();
    assert_eq!(read(&disk, cells, 5, 10), LogPage::Absent);
    let save = Save { install_snapshot: Some(9), entries: entries(10..=11, 2), ..Save::default() };
    save_all(&disk, vec![ShardSave { shard: 0, save, snapshot_cells: Some(staged.keep()) }]);
    drop(disk);

    let disk = open(dir.path());
    assert_eq!(read(&disk, cells, 5, 12), LogPage::Entries(entries(5..=11, 2)));
    assert_eq!(read(&disk, old, 5, 12), LogPage::Absent);
}
