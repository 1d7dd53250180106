//! Whatever happens to the files, the disk either has all that it confirmed or says that it is
//! damaged.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use onetrip_commands::Cells;
use onetrip_protocol::codec;
use onetrip_protocol::replica::raft::HardState;
use onetrip_protocol::replica::{ApplyBatch, Store};
use onetrip_protocol::state::{STATE_CELL, State};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const BATCHES: u64 = 120;
/// Of a log file.
const HEADER_BYTES: usize = 69;

/// The cells of one shard, with their values.
type Contents = Vec<(String, Vec<u8>)>;

/// A folder whose log spans several files.
fn written_folder() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    disk.put("written", b"once").unwrap();
    for number in 1..=BATCHES {
        let hard_state = Some(HardState { term: number, ..HardState::default() });
        let records = Some((number, entry(number, 0).data));
        let entries = vec![entry(number, number)];
        let save = Save { entries, hard_state, records, ..Save::default() };
        let saves = vec![ShardSave { shard: 0, save, snapshot_cells: None }];
        save_round(&disk, saves, Some(stream::batch(number, &[0])));
    }
    dir
}

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|end| end == extension)).collect();
    paths.sort();
    paths
}

/// Reads everything back, and checks it if the disk did not object. Some damage is found only on
/// the thread that reads, which then stops for good, so that thread is not this one.
fn read_back(dir: &Path) -> Result<(), StorageError> {
    read_back_with(dir, Vec::new())
}

/// `cells` are those of shard 1 and onwards.
fn read_back_with(dir: &Path, cells: Vec<Contents>) -> Result<(), StorageError> {
    let (tell, heard) = mpsc::channel();
    let (dir, tell_failure) = (dir.to_owned(), tell.clone());
    let read = move || {
        let disk = Disk::open(
            &dir,
            settings(),
            Arc::new(move |error| drop(tell_failure.send(Err(error)))),
        )?;
        let replica = disk.load(0)?.expect("the replica was forgotten");
        assert_eq!(disk.get("written").unwrap(), b"once");
        assert_eq!(replica.saved.state.unwrap(), "founded");
        assert_eq!(replica.saved.hard_state.term, BATCHES);
        assert_eq!(replica.saved.log, Some((1, BATCHES)));
        assert!(
            replica.saved.records.into_iter().eq((1..=BATCHES).map(|at| (at, entry(at, 0).data)))
        );
        assert!(
            replica.saved.streamed.into_iter().eq((1..=BATCHES).map(|at| (at, entry(at, 0).data)))
        );
        let entries = replica.log.entries(1, BATCHES + 1, u64::MAX);
        assert!(entries.into_iter().eq((1..=BATCHES).map(|at| entry(at, at))));
        for (shard, cells) in (1..).zip(cells) {
            let view =
                disk.view(disk.load(shard)?.expect("the replica was forgotten").cells).unwrap();
            view.allow_disk_reads(true);
            cells
                .iter()
                .for_each(|(cell, value)| assert_eq!(view.get(cell.as_bytes()).unwrap(), value));
        }
        Ok(())
    };
    std::thread::spawn(move || {
        let panicked = |_| Err(StorageError::Io("reading panicked".into()));
        tell.send(
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(read)).unwrap_or_else(panicked),
        )
    });
    heard
        .recv_timeout(Duration::from_secs(60))
        .unwrap_or(Err(StorageError::Io("reading hangs".into())))
}

#[test]
fn a_damaged_log_is_never_taken_for_a_good_one() {
    let original = written_folder();
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(200, |rounds| rounds.parse().unwrap());
    let mut refused = 0;
    for seed in 0..rounds {
        let mut random = SmallRng::seed_from_u64(seed);
        let dir = copy_folder(original.path());
        let path = files(&dir.path().join("log"), "raftlog").choose(&mut random).unwrap().clone();
        let mut bytes = fs::read(&path).unwrap();
        // Headers and footers are a small part of a file, and the most delicate.
        let at = match random.random_range(0..4) {
            0 => random.random_range(0..48),
            1 => bytes.len() - random.random_range(1..120),
            _ => random.random_range(0..bytes.len()),
        };
        let until = bytes.len().min(at + random.random_range(1..5000));
        match random.random_range(0..6) {
            0 | 1 => bytes[at] ^= 1 << random.random_range(0..8),
            2 => random.fill(&mut bytes[at..until]),
            3 => bytes[at..until].fill(0),
            4 => bytes.truncate(at),
            _ => bytes.clear(),
        }
        if bytes.is_empty() && random.random() {
            fs::remove_file(path)
        } else {
            fs::write(path, bytes)
        }
        .unwrap();

        match read_back(dir.path()) {
            Ok(()) => {}
            Err(StorageError::Corrupt(_)) => {
                refused += 1;
                assert!(
                    matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))),
                    "seed {seed}: forgiven"
                );
            }
            Err(other) => panic!("seed {seed}: {other}"),
        }
    }
    assert!(
        refused > rounds / 2,
        "only {refused} of {rounds} were noticed, so the damage is too gentle"
    );
}

/// The folder is that of a killed process, whose newest file ends in zeros.
#[test]
fn no_flipped_bit_in_the_newest_files_header_ends_the_process() {
    let original = tempfile::tempdir().unwrap();
    let disk = open(original.path());
    disk.put("written", b"once").unwrap();
    for at in 0..HEADER_BYTES {
        let dir = copy_folder(original.path());
        let path = files(&dir.path().join("log"), "raftlog").pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
        assert!(matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))), "byte {at}");
    }
}

#[test]
fn a_batch_that_is_wrongly_marked_as_compressed_is_called_damaged() {
    let dir = written_folder();
    let path = &files(&dir.path().join("log"), "raftlog")[1];
    let mut bytes = fs::read(path).unwrap();
    bytes[HEADER_BYTES + 7] ^= 1;
    fs::write(path, bytes).unwrap();
    let outcome = read_back(dir.path());
    assert!(matches!(outcome, Err(StorageError::Corrupt(_))), "{outcome:?}");
}

/// Each cut leaves a file of whole batches, in which raft-engine finds nothing wrong.
#[test]
fn an_older_log_file_that_lost_whole_batches_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    let append =
        |index, term| save(&disk, 0, Save { entries: vec![entry(index, term)], ..Save::default() });
    // Each entry is replaced once. A log that has lost just a replacement has no gap, but the wrong
    // entry.
    (1..=60).for_each(|index| [1, 2].into_iter().for_each(|term| append(index, term)));
    drop(disk);
    let paths = files(&dir.path().join("log"), "raftlog");
    for path in &paths[..paths.len() - 1] {
        let ends = batch_ends(&fs::read(path).unwrap());
        for &length in [ends[0]].iter().chain(&ends[ends.len() - 4..ends.len() - 1]) {
            let copy = copy_folder(dir.path());
            let file = File::options()
                .write(true)
                .open(copy.path().join("log").join(path.file_name().unwrap()));
            file.unwrap().set_len(length as u64).unwrap();
            let outcome = try_open(copy.path()).map(drop);
            assert!(
                matches!(outcome, Err(StorageError::Corrupt(_))),
                "{path:?} cut to {length}: {outcome:?}"
            );
        }
    }
}

/// No replica's entries or catalog record would be missed.
#[test]
fn a_missing_file_that_held_only_witness_records_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    (1..=400).for_each(|at| save_round(&disk, Vec::new(), Some(stream::batch(at, &[0]))));
    save(&disk, 0, Save::default());
    drop(disk);
    let paths = files(&dir.path().join("log"), "raftlog");
    assert!(paths.len() > 3);
    for path in paths {
        let copy = copy_folder(dir.path());
        fs::remove_file(copy.path().join("log").join(path.file_name().unwrap())).unwrap();
        assert!(matches!(try_open(copy.path()), Err(StorageError::Corrupt(_))), "{path:?}");
    }
}

/// Where the file's header ends, and then each batch. A batch begins with its length, in seven
/// bytes and one of flags.
fn batch_ends(file: &[u8]) -> Vec<usize> {
    let next =
        |&end: &usize| Some(end + (u64::from_be_bytes(*file[end..].first_chunk()?) >> 8) as usize);
    let ends: Vec<_> = std::iter::successors(Some(HEADER_BYTES), next).collect();
    assert_eq!(ends.last(), Some(&file.len()));
    ends
}

/// A folder with several tables and blob files, and the cells that it must have after each of its
/// flushes.
fn folder_with_a_store() -> (tempfile::TempDir, Vec<Contents>) {
    let (dir, mut all) = (written_folder(), Vec::new());
    let disk = open(dir.path());
    for shard in 1..=3 {
        let staged = disk.stage();
        let value = |at: usize| vec![shard as u8; if at < 20 { 30 } else { 2000 } * at + 1];
        let cells: Vec<_> = (0..40).map(|at| (format!("cell{at:02}"), value(at))).collect();
        staged.write(cells.iter().map(|(cell, value)| (cell.as_bytes(), &value[..]))).unwrap();
        staged.write([(STATE_CELL, &b"copied"[..])]).unwrap();
        disk.create(&[NewReplica::empty(shard, ReplicaId::new(1, 0, shard.into()))]).unwrap();
        staged.make_durable().unwrap();
        let snapshot_cells = Some(staged.keep());
        let save = Save { install_snapshot: Some(7), ..Save::default() };
        save_all(&disk, vec![ShardSave { shard, save, snapshot_cells }]);
        all.push(cells);
    }
    (dir, all)
}

/// Any other error would stop the node at every start, and leave the folder as it is.
#[test]
fn whatever_befalls_any_file_the_data_is_intact_or_called_damaged() {
    let (original, cells) = folder_with_a_store();
    let in_folder = |part: &'static str| {
        let found = fs::read_dir(original.path().join(part)).unwrap().map(Result::unwrap);
        found
            .filter(|file| file.path().is_file())
            .map(move |file| Path::new(part).join(file.file_name()))
    };
    let mut wrong = Vec::new();
    let harms_each = std::env::var("FUZZ_ROUNDS").map_or(10, |rounds| rounds.parse().unwrap());
    for name in ["", "log", "store"].into_iter().flat_map(in_folder) {
        for harm in 0..harms_each {
            let (dir, mut random) = (copy_folder(original.path()), SmallRng::seed_from_u64(harm));
            let path = dir.path().join(&name);
            let mut bytes = fs::read(&path).unwrap();
            let (at, last) =
                (random.random_range(0..bytes.len().max(1)), bytes.len().saturating_sub(2));
            match harm {
                _ if bytes.is_empty() => bytes.push(7),
                0 | 1 => bytes.clear(),
                2 => bytes.fill(0),
                3 => bytes[last] ^= 1,
                4 => bytes.extend([7; 100]),
                _ if harm % 2 == 1 => bytes.truncate(at),
                _ => bytes[at] ^= 1 << random.random_range(0..8),
            }
            if harm == 0 { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
            match read_back_with(dir.path(), cells.clone()) {
                Ok(()) | Err(StorageError::Corrupt(_)) => {}
                Err(other) => wrong.push(format!("{name:?}, harm {harm}: {other}")),
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// RocksDB takes a manifest that is cut short for an older one. A sender begins with the state.
#[test]
fn a_store_that_lost_the_later_flushes_of_a_snapshot_is_noticed() {
    let dir = written_folder();
    let disk = open(dir.path());
    disk.create(&[NewReplica::empty(1, ReplicaId::new(1, 0, 1))]).unwrap();
    let staged = disk.stage();
    staged.write([(STATE_CELL, &b"copied"[..]), (b"early", b"1")]).unwrap();
    disk.flush().unwrap();
    let current = fs::read_to_string(dir.path().join("store/CURRENT")).unwrap();
    let manifest = dir.path().join("store").join(current.trim_end());
    let older = fs::read(&manifest).unwrap();
    staged.write([(&b"late"[..], &b"2"[..])]).unwrap();
    staged.make_durable().unwrap();
    let save = Save { install_snapshot: Some(7), ..Save::default() };
    save_all(&disk, vec![ShardSave { shard: 1, save, snapshot_cells: Some(staged.keep()) }]);
    drop(disk);

    fs::write(manifest, older).unwrap();
    assert!(matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))));
}

#[test]
fn damage_that_a_fetch_for_a_follower_meets_is_reported() {
    let dir = written_folder();
    let (tell, heard) = mpsc::channel();
    let disk =
        Disk::open(dir.path(), settings(), Arc::new(move |error| drop(tell.send(error)))).unwrap();
    let log = disk.load(0).unwrap().unwrap().log;
    for path in files(&dir.path().join("log"), "raftlog") {
        let flipped: Vec<u8> = fs::read(&path).unwrap().iter().map(|byte| !byte).collect();
        File::options().write(true).open(path).unwrap().write_all(&flipped).unwrap();
    }
    assert_eq!(log.entries_if_ready(1, BATCHES + 1, u64::MAX), []);
    let reported = heard.recv_timeout(Duration::from_secs(60));
    assert!(matches!(reported, Ok(StorageError::Corrupt(_))), "{reported:?}");
}

#[test]
fn a_write_torn_by_a_crash_is_no_damage() {
    let dir = written_folder();
    let lsn = fs::read(dir.path().join("log/STAMP")).unwrap();
    let disk = open(dir.path());
    save(&disk, 0, Save { entries: vec![entry(BATCHES + 1, BATCHES)], ..Save::default() });
    drop(disk);
    // As if the power had failed during that last write.
    fs::write(dir.path().join("log/STAMP"), lsn).unwrap();
    let newest = files(&dir.path().join("log"), "raftlog").pop().unwrap();
    let bytes = fs::read(&newest).unwrap();
    fs::write(newest, &bytes[..bytes.len() - 200]).unwrap();
    read_back(dir.path()).unwrap();
}

#[test]
fn damage_before_the_last_batch_is_noticed_though_a_power_cut_took_the_stamp_back() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    let stamp = fs::read(dir.path().join("log/STAMP")).unwrap();
    ["first", "second"].iter().for_each(|key| disk.put(key, b"value").unwrap());
    drop(disk);
    fs::write(dir.path().join("log/STAMP"), stamp).unwrap();
    let path = files(&dir.path().join("log"), "raftlog").pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[HEADER_BYTES] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))));
}

#[test]
fn a_manifest_whose_end_or_successor_never_reached_the_disk_is_no_damage() {
    let (original, cells) = folder_with_a_store();
    let current = fs::read_to_string(original.path().join("store/CURRENT")).unwrap();
    let manifest = Path::new("store").join(current.trim_end());
    let whole = fs::read(original.path().join(&manifest)).unwrap();
    // A record of 2,000 bytes, of which the last sectors were lost.
    let torn = [&whole[..], &[1, 2, 3, 4, 0xd0, 0x07, 1], &[7; 900], &[0; 1100]].concat();
    for (name, bytes) in
        [(&*manifest, &torn[..]), (Path::new("store/CURRENT"), b"MANIFEST-000999\n")]
    {
        let dir = copy_folder(original.path());
        fs::write(dir.path().join(name), bytes).unwrap();
        read_back_with(dir.path(), cells.clone()).unwrap();
    }
}

#[test]
fn a_file_that_a_crash_left_with_a_name_and_no_header_is_no_damage() {
    let dir = written_folder();
    let newest = files(&dir.path().join("log"), "raftlog").pop().unwrap();
    let number: u64 = newest.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    fs::write(newest.with_file_name(format!("{:016}.raftlog", number + 1)), [0; 32 << 10]).unwrap();
    let disk = open(dir.path());
    disk.put("later", b"too").unwrap();
    let killed = copy_folder(dir.path());
    assert_eq!(open(killed.path()).get("later").unwrap(), b"too");
    read_back(killed.path()).unwrap();
}

#[test]
fn a_missing_or_damaged_part_is_noticed() {
    let original = written_folder();
    let harms: [fn(&Path) -> std::io::Result<()>; 6] = [
        |dir| fs::remove_dir_all(dir.join("log")),
        |dir| fs::remove_dir_all(dir.join("store")),
        |dir| fs::remove_file(dir.join("FORMAT")),
        |dir| fs::write(dir.join("store/CURRENT"), "nonsense"),
        |dir| fs::remove_file(&files(&dir.join("store"), "sst")[0]),
        |dir| {
            let table = &files(&dir.join("store"), "sst")[0];
            let mut bytes = fs::read(table)?;
            bytes[10] ^= 1;
            fs::write(table, bytes)
        },
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let dir = copy_folder(original.path());
        harm(dir.path()).unwrap();
        let outcome = read_back(dir.path());
        assert!(matches!(outcome, Err(StorageError::Corrupt(_))), "harm {number}: {outcome:?}");
    }
}

#[test]
fn a_store_without_the_rest_of_its_folder_is_kept() {
    let (home, empty) = (written_folder(), tempfile::tempdir().unwrap());
    let [at_home, alone] = [&home, &empty].map(|dir| dir.path().join("store"));
    fs::rename(&at_home, &alone).unwrap();
    assert!(matches!(try_open(empty.path()), Err(StorageError::Corrupt(_))));
    fs::rename(&alone, &at_home).unwrap();
    read_back(home.path()).unwrap();
}

#[test]
fn a_damaged_file_keeps_what_lies_behind_the_damage() {
    let original = written_folder();
    (0..20).for_each(|_| open(original.path()).put("later", &[7; 1000]).unwrap());
    let manifest = fs::read_to_string(original.path().join("store/CURRENT")).unwrap();
    let log = files(&original.path().join("log"), "raftlog").pop().unwrap();
    let middle = fs::metadata(&log).unwrap().len().min(8192) as usize / 1024 * 512;
    let log = log.strip_prefix(&original).unwrap().to_owned();
    for (file, at) in [(log, middle), (Path::new("store").join(manifest.trim()), 0)] {
        let dir = copy_folder(original.path());
        let file = dir.path().join(file);
        let mut bytes = fs::read(&file).unwrap();
        bytes.iter_mut().skip(at).take(512).for_each(|byte| *byte = 0);
        fs::write(&file, &bytes).unwrap();
        assert!(matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))), "{file:?}");
        assert!(fs::read(&file).unwrap() == bytes, "{file:?} was cut");
    }
}

#[test]
fn a_newer_format_and_a_folder_in_use_are_refused_but_not_condemned() {
    let dir = written_folder();
    let format = fs::read(dir.path().join("FORMAT")).unwrap();
    fs::write(dir.path().join("FORMAT"), "onetrip data format 99\n").unwrap();
    assert!(matches!(try_open(dir.path()), Err(StorageError::Format(why)) if why.contains("99")));
    fs::write(dir.path().join("FORMAT"), format).unwrap();

    let disk = open(dir.path());
    assert!(matches!(try_open(dir.path()), Err(StorageError::Io(_))));
    drop(disk);
    read_back(dir.path()).unwrap();
}

#[test]
fn the_previous_format_is_taken_over_even_after_a_crash_in_doing_so() {
    let dir = written_folder();
    let file = dir.path().join("FORMAT");
    let current = fs::read(&file).unwrap();
    fs::write(&file, "onetrip data format 9\n").unwrap();
    assert!(
        matches!(try_open(dir.path()), Err(StorageError::Format(why)) if why.contains("backup"))
    );

    fs::write(&file, "onetrip data format 10\n".repeat(2)).unwrap();
    fs::write(dir.path().join("FORMAT.new"), "onetrip da").unwrap();
    read_back(dir.path()).unwrap();
    assert_eq!(fs::read(&file).unwrap(), current);
}

/// Both nodes have made one replica, so their cells would have the same id if ids only counted.
#[test]
fn another_logs_store_is_damage_and_is_left_as_it_was() {
    let [ours, theirs] = [0, 1].map(|shard| {
        let dir = tempfile::tempdir().unwrap();
        found(&open(dir.path()), shard);
        dir
    });
    fs::remove_dir_all(ours.path().join("store")).unwrap();
    let [lent, home] = [&ours, &theirs].map(|dir| dir.path().join("store"));
    fs::rename(&home, &lent).unwrap();
    assert!(matches!(try_open(ours.path()), Err(StorageError::Corrupt(_))));

    fs::rename(&lent, &home).unwrap();
    assert_eq!(open(theirs.path()).load(1).unwrap().unwrap().saved.state.unwrap(), "founded");
}

#[test]
fn a_log_file_that_is_cut_short_while_the_disk_is_open_is_called_damaged() {
    let dir = written_folder();
    let (tell, heard) = mpsc::channel();
    let disk =
        Disk::open(dir.path(), settings(), Arc::new(move |error| drop(tell.send(error)))).unwrap();
    let cells = disk.load(0).unwrap().unwrap().cells;
    let path = &files(&dir.path().join("log"), "raftlog")[1];
    File::options().write(true).open(path).unwrap().set_len(1000).unwrap();
    assert!(disk.read_log((0, cells), (1, BATCHES + 1), u64::MAX).is_err());
    assert!(matches!(heard.try_recv(), Ok(StorageError::Corrupt(_))));
}

/// RocksDB deletes the files that its manifest does not name.
#[test]
fn a_manifest_that_goes_back_further_than_the_log_costs_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, store) = (open(dir.path()), dir.path().join("store"));
    let cells = found(&disk, 0);
    save(&disk, 0, Save { entries: entries(1..=20, 1), ..Save::default() });
    let store_through = |index| {
        let mut state = State::default();
        state.index = index;
        let batch = ApplyBatch { index, state: codec::encode(&state), ..ApplyBatch::default() };
        let (tell, progress) = mpsc::channel();
        disk.apply_batch(cells, batch, Arc::new(move |it| _ = tell.send(it)));
        progress.recv().unwrap();
        disk.flush().unwrap();
    };
    store_through(5);
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim_end());
    let older = fs::read(&manifest).unwrap();
    store_through(15);
    save(&disk, 0, Save { compact_log_below: Some(15), ..Save::default() });
    drop(disk);
    drop(open(copy_folder(dir.path()).path()));

    for rest in [&[][..], &[0; 512]] {
        fs::write(&manifest, [&older, rest].concat()).unwrap();
        let copy = copy_folder(dir.path());
        assert!(matches!(try_open(copy.path()), Err(StorageError::Corrupt(_))));
        assert_eq!(files(&copy.path().join("store"), "sst").len(), files(&store, "sst").len());
    }
}

#[test]
fn a_blob_file_that_is_missing_or_short_is_noticed_before_anybody_reads_it() {
    let (original, _) = folder_with_a_store();
    let harms: [fn(PathBuf) -> std::io::Result<()>; 2] = [fs::remove_file, |it| fs::write(it, "")];
    for harm in harms {
        let dir = copy_folder(original.path());
        harm(files(&dir.path().join("store"), "blob").remove(0)).unwrap();
        assert!(matches!(try_open(dir.path()), Err(StorageError::Corrupt(_))));
    }
}
