//! What purges copy, and what becomes of the copies.

use std::path::PathBuf;

use super::*;

const BUSY: ShardId = 0;
const QUIET: ShardId = 1;

fn log_files(dir: &Path, kind: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir.join("log")).unwrap().map(|file| file.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension() == Some(kind.as_ref())).collect();
    paths.sort();
    paths
}

fn open_with_bound(dir: &Path, log_bytes: u64) -> Result<Arc<Disk>, StorageError> {
    let settings = DiskSettings { log_bytes, purge_every: Duration::from_millis(1), ..settings() };
    Disk::open(dir, settings, Arc::new(|error| panic!("{error}")))
}

/// The busy shard writes, and keeps only its last entry.
fn write_until(disk: &Disk, mut is_done: impl FnMut() -> bool) {
    let mut index = disk.load(BUSY).unwrap().unwrap().saved.log.map_or(0, |(_, last)| last);
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < Duration::from_secs(300), "the purge never came");
        index += 1;
        let entries = vec![Entry { index, data: vec![0; 100 << 10].into(), ..Entry::default() }];
        save(disk, BUSY, Save { entries, compact_log_below: Some(index), ..Save::default() });
    }
}

/// Afterwards all that was saved before is only in the purges' copies.
fn turn_the_log_over(disk: &Disk, dir: &Path) {
    let newest = log_files(dir, "raftlog").pop().unwrap();
    write_until(disk, || !newest.exists());
}

#[test]
fn a_replica_that_left_does_not_come_back_from_a_purges_copy() {
    let dir = tempfile::tempdir().unwrap();
    let open = || open_with_bound(dir.path(), 4 << 20).unwrap();
    let disk = open();
    found(&disk, BUSY);
    found(&disk, QUIET);
    turn_the_log_over(&disk, dir.path());
    disk.remove(QUIET);
    save(&disk, BUSY, Save::default());
    turn_the_log_over(&disk, dir.path());
    drop(disk);
    assert!(open().replicas().iter().map(|(shard, _)| *shard).eq([BUSY]));
}

#[test]
fn damage_to_a_purges_copy_does_not_bring_replaced_entries_back() {
    let dir = tempfile::tempdir().unwrap();
    let open = || open_with_bound(dir.path(), 4 << 20);
    let disk = open().unwrap();
    found(&disk, BUSY);
    found(&disk, QUIET);
    for entries in [entries(1..=4, 1), entries(2..=4, 2)] {
        save(&disk, QUIET, Save { entries, ..Save::default() });
        turn_the_log_over(&disk, dir.path());
    }
    save(&disk, QUIET, Save { entries: entries(5..=5, 2), ..Save::default() });
    drop(disk);

    let path = log_files(dir.path(), "rewrite").pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.windows(8).position(|text| text == b"3/2 3/2 ").unwrap();
    // Recovery cuts the file off before this entry's batch.
    bytes[at..].fill(0);
    fs::write(path, bytes).unwrap();
    assert!(matches!(open(), Err(StorageError::Corrupt(_))));
}

#[test]
fn entries_may_be_replaced_while_a_purge_copies_them() {
    const LAST: u64 = 30;
    let dir = tempfile::tempdir().unwrap();
    let disk = open_with_bound(dir.path(), 64 << 20).unwrap();
    found(&disk, BUSY);
    found(&disk, QUIET);
    for index in 1..=LAST {
        let entries = vec![Entry { index, data: vec![7; 300 << 10].into(), ..Entry::default() }];
        save(&disk, QUIET, Save { entries, ..Save::default() });
    }
    let copies = &log_files(dir.path(), "rewrite")[0];
    write_until(&disk, || copies.metadata().unwrap().len() > 100);
    save(&disk, QUIET, Save { entries: entries(1..=LAST, 2), ..Save::default() });
    // A purge that had panicked would free no more files.
    turn_the_log_over(&disk, dir.path());
    let log = disk.load(QUIET).unwrap().unwrap().log;
    assert_eq!(log.entries(1, LAST + 1, u64::MAX), entries(1..=LAST, 2));
}

#[test]
fn a_start_deletes_the_files_that_waited_to_be_reused_behind_a_gap() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, BUSY);
    write_until(&disk, || log_files(dir.path(), "raftlog").len() > 4);
    let first = log_files(dir.path(), "raftlog").remove(0);
    let bytes = fs::read(&first).unwrap();
    turn_the_log_over(&disk, dir.path());
    drop(disk);
    let in_use = log_files(dir.path(), "raftlog");
    fs::write(first, bytes).unwrap();
    // A purge would delete files too.
    let settings = DiskSettings { purge_every: Duration::from_secs(3600), ..settings() };
    let _disk = Disk::open(dir.path(), settings, Arc::new(|error| panic!("{error}"))).unwrap();
    assert_eq!(log_files(dir.path(), "raftlog"), in_use);
}

#[test]
fn many_small_copies_that_are_live_do_not_keep_large_dead_ones() {
    const SLOW: ShardId = 2;
    let dir = tempfile::tempdir().unwrap();
    let disk = open_with_bound(dir.path(), 4 << 20).unwrap();
    [BUSY, QUIET, SLOW].into_iter().for_each(|shard| _ = found(&disk, shard));
    for first in (1..1000).step_by(30) {
        let entries =
            (first..first + 30).map(|index| Entry { index, ..Entry::default() }).collect();
        save(&disk, QUIET, Save { entries, ..Save::default() });
    }
    turn_the_log_over(&disk, dir.path());
    // Each round leaves four files of copies, which die in the next.
    for first in (1..).step_by(4).take(8) {
        for index in first..first + 4 {
            let entries =
                vec![Entry { index, data: vec![7; 140 << 10].into(), ..Entry::default() }];
            save(&disk, SLOW, Save { entries, compact_log_below: Some(first), ..Save::default() });
        }
        turn_the_log_over(&disk, dir.path());
    }
    let is_small = || log_files(dir.path(), "rewrite").len() <= 16;
    let mut rounds = 0;
    while !is_small() {
        rounds += 1;
        assert!(rounds < 3, "{:?}", log_files(dir.path(), "rewrite"));
        turn_the_log_over(&disk, dir.path());
    }
}

#[test]
fn files_that_end_with_large_batches_come_back_within_the_bound() {
    const LOG_BYTES: u64 = 4 << 20;
    let dir = tempfile::tempdir().unwrap();
    let disk = open_with_bound(dir.path(), LOG_BYTES).unwrap();
    found(&disk, BUSY);
    // Each is eight times as large as a file is meant to be.
    for index in 1..=20 {
        let entries = vec![Entry { index, data: vec![7; 1 << 20].into(), ..Entry::default() }];
        save(&disk, BUSY, Save { entries, ..Save::default() });
    }
    // Many entries stay, but few bytes.
    save(&disk, BUSY, Save { entries: entries(21..=220, 0), ..Save::default() });
    save(&disk, BUSY, Save { compact_log_below: Some(21), ..Save::default() });
    let (began, log) = (Instant::now(), dir.path().join("log"));
    let files = || fs::read_dir(&log).unwrap().filter_map(|file| file.ok()?.metadata().ok());
    while let bytes = files().map(|file| file.len()).sum::<u64>()
        && bytes > LOG_BYTES / 8 * 9 + (64 << 10)
    {
        assert!(began.elapsed() < Duration::from_secs(60), "the files still take {bytes} bytes");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_purged_file_is_reused() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open_with_bound(dir.path(), 4 << 20).unwrap();
    found(&disk, BUSY);
    // The handles keep new files from getting the same numbers.
    let inode = |file: &fs::File| std::os::unix::fs::MetadataExt::ino(&file.metadata().unwrap());
    let mut names = std::collections::BTreeMap::new();
    write_until(&disk, || {
        let path = log_files(dir.path(), "raftlog").pop().unwrap();
        let file = fs::File::open(&path).unwrap();
        names.entry(inode(&file)).or_insert((path.clone(), file)).0 != path
    });
}

/// A start gives an empty file the first format, whose batches would be good under any name.
#[test]
fn a_file_whose_batches_are_not_signed_is_never_reused() {
    let dir = tempfile::tempdir().unwrap();
    found(&open_with_bound(dir.path(), 4 << 20).unwrap(), BUSY);
    // As a crash leaves it, before its header was written.
    let path = dir.path().join("log/0000000000000002.raftlog");
    let file = fs::File::create_new(&path).unwrap();
    write_until(&open_with_bound(dir.path(), 4 << 20).unwrap(), || !path.exists());
    assert_eq!(std::os::unix::fs::MetadataExt::nlink(&file.metadata().unwrap()), 0);
}

/// A reused file may hold an old batch of the same size where a new one goes. A power cut can then
/// keep the old entries and the new footer, and raft-engine's checksums of both are right.
#[test]
fn a_torn_write_in_a_reused_file_does_not_pass_old_entries_for_new() {
    /// The write before it zeroes the rest of its own block, so the batch must begin a block.
    const AT: usize = 4096;
    /// Its footer must begin a sector.
    const FOOTER_AT: usize = AT + 2048;
    let dir = tempfile::tempdir().unwrap();
    let disk = open_with_bound(dir.path(), 1 << 20).unwrap();
    found(&disk, BUSY);
    let (mut last, began) = (1000, Instant::now());
    let mut append = |bytes: usize, compacts: bool| {
        last += 1;
        let entries = vec![Entry { index: last, data: vec![7; bytes].into(), ..Entry::default() }];
        let compact_log_below = compacts.then_some(last);
        save(&disk, BUSY, Save { entries, compact_log_below, ..Save::default() });
        last
    };
    loop {
        assert!(began.elapsed() < Duration::from_secs(300), "no file was reused");
        // It fills a file, so the next batch is the first of another, and shows the overheads.
        append(40_000, true);
        append(1000, false);
        let path = log_files(dir.path(), "raftlog").pop().unwrap();
        let header = fs::read(&path).unwrap()[69..85].to_vec();
        let number = |at: usize| u64::from_be_bytes(*header[at..].first_chunk().unwrap()) as usize;
        let (length, footer) = (number(0) >> 8, number(8));
        let confirmed = append(AT - 69 - length - (length - 1000), false);
        let stamp = fs::read(dir.path().join("log/STAMP")).unwrap();
        let before = fs::read(&path).unwrap();
        append(FOOTER_AT - AT - (footer - 1000), false);
        let mut torn = fs::read(&path).unwrap();
        if before[AT..AT + 16] != torn[AT..AT + 16]
            || torn[AT + 8..AT + 16] != 2048u64.to_be_bytes()
        {
            continue;
        }
        torn[AT..FOOTER_AT].copy_from_slice(&before[AT..FOOTER_AT]);
        let copy = copy_folder(dir.path());
        fs::write(copy.path().join("log").join(path.file_name().unwrap()), torn).unwrap();
        fs::write(copy.path().join("log/STAMP"), stamp).unwrap();
        let disk = open(copy.path());
        let replica = disk.load(BUSY).unwrap().unwrap();
        let (first, last) = replica.saved.log.unwrap();
        replica.log.entries(first, last + 1, u64::MAX);
        return assert_eq!(last, confirmed);
    }
}
