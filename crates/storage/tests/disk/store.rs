use std::collections::BTreeMap;

use onetrip_commands::{Cells, Key, header_cell};
use onetrip_protocol::replica::{ApplyBatch, CellNames, Store};
use onetrip_protocol::state::STATE_CELL;
use onetrip_storage::{Frozen, Progress, Staged, StoppedDisk, Watcher};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::*;

pub fn apply_batch(index: u64) -> ApplyBatch {
    ApplyBatch {
        index,
        entries: vec![],
        packs: vec![],
        histories: vec![],
        state: format!("as of {index}").into(),
        marker: None,
    }
}

pub fn watch() -> (Watcher, mpsc::Receiver<Progress>) {
    let (tell, heard) = mpsc::channel();
    (Arc::new(move |progress| tell.send(progress).unwrap_or(())), heard)
}

pub fn freeze(disk: &Disk, cells: CellsId) -> Frozen {
    let (tell, heard) = mpsc::channel();
    disk.freeze(cells, move |frozen| drop(tell.send(frozen)));
    heard.recv().unwrap()
}

fn count(disk: &Disk, cells: CellsId) -> usize {
    let (frozen, mut from, mut count) = (freeze(disk, cells), Some(vec![]), 0);
    while let Some(cell) = from {
        from = frozen.read(&cell, 10_000, |_, _| count += 1).unwrap();
    }
    count
}

/// A set that is given up can be read only from a copy of the folder.
fn wait_until_deleted(disk: &Disk, dir: &Path, cells: CellsId) {
    assert!(disk.view(cells).is_none());
    let (began, mut is_there) = (Instant::now(), true);
    while std::mem::take(&mut is_there) {
        assert!(began.elapsed().as_secs() < 120, "the cells are still there");
        disk.flush().unwrap();
        let copy = copy_folder(dir);
        let visit = &mut |_: &[u8], _: &[u8]| std::mem::replace(&mut is_there, true);
        StoppedDisk::open(copy.path()).unwrap().scan(cells, (&[], &[0xff]), visit).unwrap();
    }
}

/// Its value does not compress, so the files are as large as these tests mean them to be.
fn cell(number: u32) -> ([u8; 4], Vec<u8>) {
    let mut value = vec![0; 4 * (1 + number as usize % 300)];
    SmallRng::seed_from_u64(number.into()).fill_bytes(&mut value);
    ((number | 1 << 30).to_be_bytes(), value)
}

fn stage(disk: &Disk, cells: u32) -> Staged {
    let staged = disk.stage();
    staged.write([(STATE_CELL, &b"snapshot"[..])]).unwrap();
    for (name, value) in (0..cells).map(cell) {
        staged.write([(&name[..], &value[..])]).unwrap();
    }
    staged.make_durable().unwrap();
    staged
}

#[test]
fn an_apply_batch_is_called_durable_only_once_it_would_survive_a_crash() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let (cells, (watcher, heard)) = (found(&disk, 0), watch());
    let after_a_crash =
        || open(copy_folder(dir.path()).path()).load(0).unwrap().unwrap().saved.state.unwrap();

    disk.apply_batch(cells, apply_batch(5), watcher);
    assert_eq!(freeze(&disk, cells).get(STATE_CELL).unwrap().unwrap(), b"as of 5");
    assert_eq!(heard.try_iter().collect::<Vec<_>>(), [Progress::Stored(5)]);
    assert_eq!(after_a_crash(), "founded");
    disk.flush().unwrap();
    assert_eq!(heard.recv(), Ok(Progress::Durable(5)));
    assert_eq!(after_a_crash(), "as of 5");
}

#[test]
fn a_quiet_store_is_flushed_in_time() {
    let dir = tempfile::tempdir().unwrap();
    let settings = DiskSettings { flush_after: Duration::from_millis(10), ..settings() };
    let disk = Disk::open(dir.path(), settings, Arc::new(|error| panic!("{error}"))).unwrap();
    let (watcher, heard) = watch();
    disk.apply_batch(found(&disk, 0), apply_batch(5), watcher);
    assert_eq!(
        heard.iter().take(2).collect::<Vec<_>>(),
        [Progress::Stored(5), Progress::Durable(5)]
    );
}

#[test]
fn frozen_cells_ignore_later_apply_batches() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let cells = found(&disk, 0);
    let before = freeze(&disk, cells);
    disk.apply_batch(cells, apply_batch(1), watch().0);
    drop(freeze(&disk, cells));
    disk.flush().unwrap();
    assert_eq!(before.get(STATE_CELL).unwrap().unwrap(), b"founded");
}

#[test]
fn the_cells_of_a_removed_replica_stay_until_their_last_reader_goes() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let cells = found(&disk, 0);
    let (frozen, view) = (freeze(&disk, cells), disk.view(cells).unwrap());
    disk.remove(0);
    save_all(&disk, Vec::new());
    assert!(disk.view(cells).is_none());
    // A deletion would have come before this.
    drop(freeze(&disk, found(&disk, 1)));
    assert_eq!(frozen.get(STATE_CELL).unwrap().unwrap(), b"founded");
    drop(frozen);
    view.allow_disk_reads(true);
    assert_eq!(view.get(STATE_CELL).unwrap(), "founded");
    drop(view);
    wait_until_deleted(&disk, dir.path(), cells);
}

#[test]
fn a_crash_leaves_either_the_old_cells_or_the_snapshot_and_no_garbage() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let old = found(&disk, 0);
    save(
        &disk,
        0,
        Save { entries: entries(1..=30, 1), records: Some((1, "kept".into())), ..Save::default() },
    );
    let kept = stage(&disk, 100).keep();
    let new = kept.id();

    let copy = copy_folder(dir.path());
    let before = open(copy.path());
    assert_eq!(before.load(0).unwrap().unwrap().saved.log, Some((1, 30)));
    wait_until_deleted(&before, copy.path(), new);
    assert_eq!(count(&before, old), 1);
    assert!(before.stage().id() > new);

    let save = Save { install_snapshot: Some(20), entries: entries(21..=22, 2), ..Save::default() };
    save_all(&disk, vec![ShardSave { shard: 0, save, snapshot_cells: Some(kept) }]);
    let copy = copy_folder(dir.path());
    let after = open(copy.path());
    let replica = after.load(0).unwrap().unwrap();
    assert_eq!(replica.saved.state.unwrap(), "snapshot");
    assert_eq!(
        (replica.saved.log, replica.saved.records),
        (Some((21, 22)), vec![(1, "kept".into())])
    );
    assert_eq!(replica.log.entries(21, 23, u64::MAX), entries(21..=22, 2));
    wait_until_deleted(&after, copy.path(), old);
    assert_eq!(count(&after, new), 101);
}

#[test]
fn an_abandoned_snapshot_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let cells = stage(&disk, 100).id();
    wait_until_deleted(&disk, dir.path(), cells);
}

/// Four sets of cells that share their files, as those of a node's replicas do.
fn stage_four(disk: &Disk) -> [Staged; 4] {
    let sets = [(); 4].map(|()| disk.stage());
    for number in 0..15_000 {
        let (name, value) = cell(number * 7919 % 15_000);
        sets.iter().for_each(|set| set.write([(&name[..], &value[..])]).unwrap());
    }
    disk.flush().unwrap();
    sets
}

fn file_sizes(dir: &Path, extension: &str) -> Vec<u64> {
    let paths = fs::read_dir(dir.join("store")).unwrap().map(|it| it.unwrap().path());
    let paths = paths.filter(|path| path.extension() == Some(extension.as_ref()));
    // An open store may delete a file once it has been listed.
    paths.flat_map(fs::metadata).map(|file| file.len()).collect()
}

fn wait_until_store_is_below(disk: &Disk, bytes: u64) {
    let began = Instant::now();
    while disk.stats().store_bytes >= bytes {
        assert!(
            began.elapsed().as_secs() < 30,
            "{} bytes are left, not {bytes}",
            disk.stats().store_bytes
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn the_space_of_discarded_cells_comes_back_with_no_further_writes() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let [first, second, third, last] = stage_four(&disk);
    let full = disk.stats().store_bytes;

    let frozen = freeze(&disk, first.id());
    drop((first, third));
    assert_eq!(count(&disk, second.id()), 15_000);
    assert_eq!(frozen.get(&cell(299).0).unwrap(), Some(cell(299).1));
    drop(frozen);
    wait_until_store_is_below(&disk, full * 65 / 100);
    assert_eq!(count(&disk, second.id()), 15_000);

    drop((second, last));
    wait_until_store_is_below(&disk, full / 10);
}

#[test]
fn the_space_of_discarded_cells_comes_back_from_behind_older_files_that_are_all_live() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let older = stage(&disk, 30_000);
    let [kept, discarded @ ..] = stage_four(&disk);
    let full = disk.stats().store_bytes;
    drop(discarded);
    wait_until_store_is_below(&disk, full * 65 / 100);
    assert_eq!([&older, &kept].map(|set| count(&disk, set.id())), [30_001, 15_000]);
}

#[test]
fn the_space_of_discarded_cells_comes_back_though_a_restart_follows_their_compaction() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let older = stage(&disk, 30_000);
    let [kept, discarded @ ..] = stage_four(&disk);
    for (shard, cells) in [(0, older), (1, kept)] {
        cells.write([(STATE_CELL, &b"snapshot"[..])]).unwrap();
        cells.make_durable().unwrap();
        found(&disk, shard);
        let save = Save { install_snapshot: Some(1), ..Save::default() };
        save_all(&disk, vec![ShardSave { shard, save, snapshot_cells: Some(cells.keep()) }]);
    }
    let full = disk.stats().store_bytes;
    drop(discarded);
    wait_until_store_is_below(&disk, full * 95 / 100);
    drop(disk);
    wait_until_store_is_below(&open(dir.path()), full * 65 / 100);
}

#[test]
fn space_that_had_not_come_back_does_so_after_a_restart() {
    space_comes_back_after_a_restart(|disk| _ = found(disk, 0));
}

/// With no replica made after them, the log knows nothing of their ids.
#[test]
fn so_does_that_of_sets_beyond_every_replica() {
    space_comes_back_after_a_restart(|_| {});
}

fn space_comes_back_after_a_restart(before_the_stop: impl FnOnce(&Arc<Disk>)) {
    let dir = tempfile::tempdir().unwrap();
    let open_with = |memory_bytes| {
        let settings = DiskSettings { memory_bytes, ..settings() };
        Disk::open(dir.path(), settings, Arc::new(|error| panic!("{error}"))).unwrap()
    };
    // To a store this large, so little is not worth a compaction.
    let disk = open_with(1 << 30);
    let ids = stage_four(&disk).map(|set| set.id());
    let full = disk.stats().store_bytes;
    ids.into_iter().for_each(|cells| wait_until_deleted(&disk, dir.path(), cells));
    before_the_stop(&disk);
    drop(disk);
    // RocksDB may have rewritten the table without its sequence numbers, which saves 0.4%.
    let left: u64 = ["sst", "blob"].iter().flat_map(|kind| file_sizes(dir.path(), kind)).sum();
    assert!(left > full * 98 / 100, "only {left} of {full} bytes were left for the restart");
    wait_until_store_is_below(&open_with(128 << 20), full / 10);
}

#[test]
fn a_store_whose_newest_cells_are_overwritten_stays_near_its_size() {
    const CELLS: u32 = 60_000;
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let cells = found(&disk, 0);
    let mut index = 0;
    let mut rng = SmallRng::seed_from_u64(1);
    let mut write = |numbers: std::ops::Range<u32>| {
        let mut value = || Some((0..1000).map(|_| rng.next_u32() as u8).collect());
        let packs = numbers.map(|it| (cell(it * 7919 % CELLS).0.to_vec(), value())).collect();
        index += 1;
        disk.apply_batch(cells, ApplyBatch { packs, ..apply_batch(index) }, watch().0);
        drop(freeze(&disk, cells));
        disk.flush().unwrap();
    };
    (0..CELLS).step_by(1500).for_each(|first| write(first..first + 1500));
    let live_bytes = u64::from(CELLS) * 1060;
    // Each flush has some values that stay, as of players who then leave.
    (0..32).map(|turn| CELLS - 1500 - 10 * turn).for_each(|first| write(first..first + 1500));
    wait_until_store_is_below(&disk, live_bytes * 14 / 10);
    assert_eq!(count(&disk, cells), 1 + CELLS as usize);
}

#[test]
fn small_blob_files_are_merged_though_they_hold_no_garbage() {
    // Eight tables may be left at the end, and the store then allows 168 blob files.
    const FLUSHES: u32 = 400;
    let dir = tempfile::tempdir().unwrap();
    let settings = DiskSettings { spare_blob_files: 8, ..settings() };
    let disk = Disk::open(dir.path(), settings, Arc::new(|error| panic!("{error}"))).unwrap();
    let cells = found(&disk, 0);
    for number in 1..=FLUSHES {
        let packs = vec![(cell(number).0.to_vec(), Some(vec![7; 40_000].into()))];
        disk.apply_batch(cells, ApplyBatch { packs, ..apply_batch(number.into()) }, watch().0);
        drop(freeze(&disk, cells));
        disk.flush().unwrap();
    }
    let blob_files = || file_sizes(dir.path(), "blob").len();
    let began = Instant::now();
    while blob_files() > FLUSHES as usize / 2 {
        assert!(began.elapsed().as_secs() < 120, "{} files are left", blob_files());
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!(count(&disk, cells), 1 + FLUSHES as usize);
}

#[test]
fn a_read_that_may_not_wait_is_either_right_or_a_miss() {
    assert!(count_misses(false) > 0, "the data is several times the cache, yet nothing missed");
    count_misses(true);
}

pub fn drop_page_cache(dir: &std::path::Path) {
    for path in std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            drop_page_cache(&path);
        } else if let Ok(file) = std::fs::File::open(path) {
            // SAFETY: it takes only integers.
            unsafe {
                libc::posix_fadvise(
                    std::os::fd::AsRawFd::as_raw_fd(&file),
                    0,
                    0,
                    libc::POSIX_FADV_DONTNEED,
                )
            };
        }
    }
}

fn count_misses(tries_page_cache: bool) -> u32 {
    const CELLS: u32 = 40_000;
    let dir = tempfile::tempdir().unwrap();
    let settings = DiskSettings { tries_page_cache, ..settings() };
    let disk = Disk::open(dir.path(), settings, Arc::new(|error| panic!("{error}"))).unwrap();
    let staged = stage(&disk, CELLS);
    let view = staged.view();
    drop_page_cache(dir.path());
    let mut misses = 0;
    for number in (0..CELLS - 3).step_by(7) {
        let (name, value) = cell(number);
        let read = || {
            let mut scanned = Vec::new();
            view.scan(&name, &cell(number + 3).0, &mut |_, value| {
                scanned.push(value.to_vec());
                true
            });
            (view.get(&name), scanned)
        };
        let right =
            (Some(value.into()), (number..number + 3).map(|number| cell(number).1).collect());
        let found = read();
        if view.take_missed() {
            misses += 1;
            view.allow_disk_reads(true);
            assert_eq!(read(), right);
            view.allow_disk_reads(false);
        } else {
            assert_eq!(found, right);
        }
        let (name, value) = cell((number * 7919) % CELLS);
        let found = view.get(&name);
        assert!(view.take_missed() || found.unwrap() == value);
    }
    misses
}

#[test]
fn a_walk_past_many_deleted_cells_misses_nothing_and_has_them_removed() {
    let dir = tempfile::tempdir().unwrap();
    let disk =
        Disk::open(dir.path(), DiskSettings::new(256 << 20), Arc::new(|error| panic!("{error}")))
            .unwrap();
    let cells = found(&disk, 0);
    let name = |number: u32| (number | 1 << 30).to_be_bytes().to_vec();
    let kept = [0, 1, 30_000, 30_002, 99_999];
    let packs =
        (0..100_000).map(|n| (name(n), kept.contains(&n).then(|| Bytes::from("v")))).collect();
    disk.apply_batch(cells, ApplyBatch { packs, ..apply_batch(1) }, watch().0);
    drop(freeze(&disk, cells));

    let view = disk.view(cells).unwrap();
    view.allow_disk_reads(true);
    let has_pauses = || {
        let mut has_paused = false;
        view.scan_resumably(&name(0), &[0xff], &mut |_, value| {
            has_paused = value.is_none();
            !has_paused
        });
        has_paused
    };
    assert!(has_pauses());
    let mut found = Vec::new();
    view.scan_names(&name(0), &[0xff], &mut |cell| {
        found.push(cell.to_vec());
        true
    });
    assert_eq!(found, kept.map(name));
    let began = Instant::now();
    while has_pauses() {
        assert!(began.elapsed().as_secs() < 30, "the deleted cells are still there");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn staged_cells_outlive_a_restart_only_while_they_have_a_note() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let [noted, unnoted, finished] = [(); 3].map(|()| disk.stage());
    for cells in [&noted, &unnoted, &finished] {
        let names = [onetrip_protocol::state::STATE_CELL, b"a", b"b", b"c", b"d", b"e"];
        cells.write(names.map(|name| (name, &b"value"[..]))).unwrap();
    }
    noted.set_note(b"so far").unwrap();
    finished.set_note(b"all").unwrap();
    finished.make_durable().unwrap();
    let [id, ..] = [noted, unnoted, finished].map(|cells| cells.keep().id());
    drop(disk);

    let disk = open(dir.path());
    let Ok([(cells, note)]) = <[_; 1]>::try_from(disk.take_unfinished()) else { panic!("not one") };
    assert_eq!((cells.id(), &note[..]), (id, &b"so far"[..]));
    cells.retain(b"b"..b"e").unwrap();
    cells.delete([&b"c"[..]]).unwrap();
    let (view, mut names) = (cells.view(), Vec::new());
    view.allow_disk_reads(true);
    view.scan_names(b"\0", b"z", &mut |name| {
        names.extend_from_slice(name);
        true
    });
    assert_eq!(names, b"bd");
}

/// A node whose disk counts as stuck hands off all its shards.
#[test]
fn a_store_that_waits_for_flushes_which_advance_is_not_stuck() {
    let (dir, limit) = (tempfile::tempdir().unwrap(), 2 << 20);
    let slow = DiskSettings { store_bytes_per_s: limit, filling_bytes_per_s: limit, ..settings() };
    let disk = Disk::open(dir.path(), slow, Arc::new(|error| panic!("{error}"))).unwrap();
    let (cells, mut state) = (found(&disk, 0), vec![0; 1 << 20]);
    for index in 1..60 {
        SmallRng::seed_from_u64(index).fill_bytes(&mut state);
        let batch = ApplyBatch { state: state.clone().into(), ..apply_batch(index) };
        let ((watcher, heard), began) = (watch(), Instant::now());
        disk.apply_batch(cells, batch, watcher);
        while heard.recv_timeout(Duration::from_millis(20)).is_err() {
            let (waited, stuck) = (began.elapsed(), disk.stuck_for());
            if heard.recv_timeout(Duration::from_millis(20)).is_ok() {
                break;
            }
            if waited > Duration::from_millis(300) && stuck < waited / 2 {
                return;
            }
        }
    }
    panic!("each long wait for a flush counted as being stuck");
}

/// Many reads of one tag are answered by a walk, and a walk skips the files that lack its tag.
#[test]
fn reads_within_a_tag_agree_with_what_was_written_however_it_lies_in_the_files() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let (cells, mut rng) = (found(&disk, 0), SmallRng::seed_from_u64(1));
    let (view, mut newest) = (disk.view(cells).unwrap(), BTreeMap::new());
    let name =
        |tag: u32, key: u32| header_cell(&Key::user(format!("{{{tag}}}{key:03}").as_bytes()));
    // Some tags have more cells than one walk takes.
    let keys_of = |tag: u32| [20, 60, 300][tag as usize % 3];
    for index in 1..=200 {
        let tag = rng.next_u32() % 12;
        let check = |newest: &BTreeMap<Vec<u8>, Bytes>, may_wait| {
            view.allow_disk_reads(may_wait);
            for cell in (0..=keys_of(tag)).map(|key| name(tag, key)) {
                let found = view.get(&cell);
                assert!(view.take_missed() && !may_wait || found.as_ref() == newest.get(&cell));
            }
            let (from, until, mut walked) = (name(tag, 5), name(tag, 999), Vec::new());
            view.scan(&from, &until, &mut |cell, _| (walked.push(cell.to_vec()), true).1);
            let expected = newest.range(from..until).map(|(cell, _)| cell);
            assert!(view.take_missed() && !may_wait || walked.iter().eq(expected));
        };
        check(&newest, index % 2 == 0);
        let packs = Vec::from_iter((0..40).map(|_| {
            let length = [None, Some(0), Some(30), Some(750), Some(750), Some(40_000)];
            let value = length[rng.next_u32() as usize % 6].map(|it| vec![index as u8; it].into());
            (name(tag, rng.next_u32() % keys_of(tag)), value)
        }));
        for (cell, value) in &packs {
            match value {
                Some(value) => newest.insert(cell.clone(), Bytes::clone(value)),
                None => newest.remove(cell),
            };
        }
        disk.apply_batch(cells, ApplyBatch { packs, ..apply_batch(index) }, watch().0);
        drop(freeze(&disk, cells));
        check(&newest, true);
        if index % 5 == 0 {
            disk.flush().unwrap();
            drop_page_cache(dir.path());
        }
    }
}

#[test]
fn hot_cells_come_back_in_order_and_a_damaged_list_is_none() {
    let dir = tempfile::tempdir().unwrap();
    let names = |text: &'static str| CellNames::from_iter(text.split(' ').map(str::as_bytes));
    let loaded = || open(dir.path()).load(0).unwrap().unwrap().saved.hot_cells.as_bytes().to_vec();
    let disk = open(dir.path());
    found(&disk, 0);
    disk.save_hot_cells(0, &names("sword gold bag gold"));
    drop(disk);
    assert_eq!(loaded(), names("bag gold sword").as_bytes());

    let list = dir.path().join("store/000000.hot");
    let mut bytes = fs::read(&list).unwrap();
    *bytes.iter_mut().find(|byte| **byte == b'w').unwrap() = b'x';
    fs::write(list, bytes).unwrap();
    assert_eq!(loaded(), []);
}
