use onetrip_protocol::replica::raft::HardState;

use super::*;

#[test]
fn what_was_synced_is_there_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    assert_eq!(disk.lsn(), 0);
    found(&disk, 3);
    disk.put("map", b"five regions").unwrap();
    let vote = HardState { term: 2, vote: 9, commit: 4, ..HardState::default() };
    save(
        &disk,
        3,
        Save { entries: entries(1..=9, 1), records: Some((7, "a".into())), ..Save::default() },
    );
    save(
        &disk,
        3,
        Save { entries: entries(5..=6, 2), hard_state: Some(vote.clone()), ..Save::default() },
    );
    save(
        &disk,
        3,
        Save { compact_log_below: Some(3), records: Some((8, "b".into())), ..Save::default() },
    );
    save(
        &disk,
        3,
        Save { records: Some((9, "c".into())), drop_records_below: Some(8), ..Save::default() },
    );
    let lsn = disk.lsn();
    drop(disk);

    drop(open(dir.path()));
    let disk = open(dir.path());
    assert_eq!(disk.lsn(), lsn, "opening must not hide an old disk");
    assert_eq!(disk.get("map").unwrap(), b"five regions");
    let replica = disk.load(3).unwrap().unwrap();
    assert_eq!(replica.saved.state.unwrap(), "founded");
    assert_eq!(replica.saved.hard_state, vote);
    assert_eq!(replica.saved.log, Some((3, 6)));
    assert_eq!(replica.saved.records, [(8, "b".into()), (9, "c".into())]);
    assert_eq!(
        replica.log.entries(3, 7, u64::MAX),
        [entries(3..=4, 1), entries(5..=6, 2)].concat()
    );
    assert_eq!(replica.log.entries(3, 7, 0), entries(3..=3, 1));
}

#[test]
fn entries_for_a_follower_are_fetched_while_the_replica_carries_on() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    save(&disk, 0, Save { entries: entries(1..=400, 1), ..Save::default() });
    let log = disk.load(0).unwrap().unwrap().log;
    assert_eq!(log.entries_if_ready(1, 301, 5000), [], "the caller itself must not read the disk");

    let (mut all, began) = (Vec::new(), Instant::now());
    while all.len() < 300 {
        all.extend(log.entries_if_ready(all.len() as u64 + 1, 301, 5000));
        assert!(began.elapsed() < Duration::from_secs(60));
    }
    assert_eq!(all, entries(1..=300, 1));

    // A compaction that overtakes a fetch is not damage, which would end the process.
    for below in 302..400 {
        log.entries_if_ready(below - 1, 401, u64::MAX);
        save(&disk, 0, Save { compact_log_below: Some(below), ..Save::default() });
    }
}

#[test]
fn a_witness_that_holds_nothing_may_number_its_batches_afresh() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    save(
        &disk,
        0,
        Save { records: Some((50, "old".into())), drop_records_below: Some(51), ..Save::default() },
    );
    save(
        &disk,
        0,
        Save { records: Some((1, "new".into())), drop_records_below: Some(1), ..Save::default() },
    );
    drop(disk);
    assert_eq!(open(dir.path()).load(0).unwrap().unwrap().saved.records, [(1, "new".into())]);
}

#[test]
fn a_removed_replica_leaves_nothing_for_the_next() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    save(
        &disk,
        0,
        Save { entries: entries(1..=3, 1), records: Some((1, "a".into())), ..Save::default() },
    );
    disk.remove(0);
    disk.create(&[NewReplica::empty(0, ReplicaId::new(1, 0, 99))]).unwrap();
    drop(disk);
    let saved = open(dir.path()).load(0).unwrap().unwrap().saved;
    assert_eq!((saved.state, saved.log, saved.records), (None, None, vec![]));
}

#[test]
fn the_log_stays_bounded_and_keeps_what_an_idle_shard_needs() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    found(&disk, 1);
    save(
        &disk,
        1,
        Save { entries: entries(1..=5, 1), records: Some((1, "idle".into())), ..Save::default() },
    );
    let mut next = 1;
    let mut churn = || {
        for _ in 0..200 {
            let entries = entries(next..=next + 19, 1);
            save(&disk, 0, Save { entries, compact_log_below: Some(next), ..Save::default() });
            next += 20;
        }
        wait_until_log_is_within_its_bound(&disk);
    };
    churn();
    assert_eq!(disk.load(1).unwrap().unwrap().log.entries(1, 6, u64::MAX), entries(1..=5, 1));
    // These now live in raft-engine's copy of them, which outlasts the record of their compaction.
    save(
        &disk,
        1,
        Save { compact_log_below: Some(3), drop_records_below: Some(2), ..Save::default() },
    );
    churn();
    drop(disk);

    let disk = open(dir.path());
    let idle = disk.load(1).unwrap().unwrap();
    assert_eq!((idle.saved.log, idle.saved.records), (Some((3, 5)), vec![]));
    save(
        &disk,
        1,
        Save { entries: entries(6..=6, 1), records: Some((1, "next".into())), ..Save::default() },
    );
    assert_eq!(idle.log.entries(3, 7, u64::MAX), entries(3..=6, 1));
}

/// What the idle shards keep is copied to files of its own, which count towards the bound too. The
/// log is looked at after every save, so that it rests at each size on its way.
#[test]
fn the_log_stays_bounded_when_its_copies_take_several_files() {
    const IDLE: std::ops::RangeInclusive<ShardId> = 1..=5;
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    let mut firsts = (1..).step_by(20);
    for shard in IDLE {
        found(&disk, shard);
        save(&disk, shard, Save { entries: entries(1..=30, 1), ..Save::default() });
        // Half as much again as the bound.
        for first in firsts.by_ref().take(110) {
            let entries = entries(first..=first + 19, 1);
            save(&disk, 0, Save { entries, compact_log_below: Some(first), ..Save::default() });
            wait_until_log_is_within_its_bound(&disk);
        }
    }
    let files = fs::read_dir(dir.path().join("log")).unwrap().map(|file| file.unwrap().path());
    assert!(files.filter(|path| path.extension() == Some("rewrite".as_ref())).count() > 1);
    for shard in IDLE {
        let log = disk.load(shard).unwrap().unwrap().log;
        assert_eq!(log.entries(1, 31, u64::MAX), entries(1..=30, 1));
    }
}

#[test]
fn a_log_that_is_kept_for_an_absent_member_is_not_copied_and_is_freed_afterwards() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    for first in (1..4000).step_by(20) {
        save(&disk, 0, Save { entries: entries(first..=first + 19, 1), ..Save::default() });
    }
    assert!(disk.stats().log_bytes > 2 * settings().log_bytes);
    // Long enough for the ten purges after which raft-engine would copy it.
    std::thread::sleep(Duration::from_secs(6));
    let files = fs::read_dir(dir.path().join("log")).unwrap().map(|file| file.unwrap().path());
    let copies = files.filter(|path| path.extension().is_some_and(|kind| kind == "rewrite"));
    assert!(
        copies.map(|path| path.metadata().unwrap().len()).sum::<u64>() < settings().log_bytes / 8
    );

    save(&disk, 0, Save { compact_log_below: Some(4000), ..Save::default() });
    wait_until_log_is_within_its_bound(&disk);
}

#[test]
fn a_large_commit_is_split_and_all_of_it_survives() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    (0..4).for_each(|shard| _ = found(&disk, shard));
    let large = |shard| {
        let save = Save { entries: entries(1..=200, 1), ..Save::default() };
        ShardSave { shard, save, snapshot_cells: None }
    };
    save_all(&disk, (0..4).map(large).collect());
    let lsn = disk.lsn();
    drop(disk);
    let disk = open(dir.path());
    assert_eq!(disk.lsn(), lsn);
    for shard in 0..4 {
        assert_eq!(
            disk.load(shard).unwrap().unwrap().log.entries(1, 201, u64::MAX),
            entries(1..=200, 1)
        );
    }
}

/// What this thread has had fetched from the disk itself, if the kernel counts that.
fn bytes_fetched() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

#[test]
fn after_a_restart_the_replicas_fetch_the_batches_that_they_share_only_once() {
    const SHARDS: ShardId = 32;
    let dir = tempfile::tempdir().unwrap();
    let open = || {
        Disk::open(dir.path(), DiskSettings::new(8 << 20), Arc::new(|error| panic!("{error}")))
            .unwrap()
    };
    let disk = open();
    (0..SHARDS).for_each(|shard| _ = found(&disk, shard));
    for index in 1..=100 {
        let save = || Save { entries: vec![entry(index, 1)], ..Save::default() };
        save_all(
            &disk,
            (0..SHARDS)
                .map(|shard| ShardSave { shard, save: save(), snapshot_cells: None })
                .collect(),
        );
    }
    drop(disk);

    let disk = open();
    let logs: Vec<_> = (0..SHARDS).map(|shard| disk.load(shard).unwrap().unwrap().log).collect();
    let before = bytes_fetched();
    logs.iter().for_each(|log| assert_eq!(log.entries(1, 101, u64::MAX), entries(1..=100, 1)));
    let (fetched, log_bytes) = (bytes_fetched() - before, disk.stats().log_bytes);
    assert!(fetched <= 2 * log_bytes, "{fetched} bytes were fetched for a log of {log_bytes}");
}

#[test]
fn a_removal_gets_through_a_log_that_is_held() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    disk.hold_writes(true);
    let save = Save { entries: entries(1..=3, 1), ..Save::default() };
    disk.save(vec![ShardSave { shard: 0, save, snapshot_cells: None }], || {});
    disk.remove(0);
    let began = Instant::now();
    while !disk.replicas().is_empty() && began.elapsed() < Duration::from_secs(60) {
        std::thread::sleep(Duration::from_millis(10));
    }
    let left = disk.replicas();
    disk.hold_writes(false);
    assert_eq!(left, []);
}

#[test]
fn a_log_that_has_ended_opens_at_the_lsn_that_it_gave() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    disk.put("before", b"kept").unwrap();
    let lsn = disk.end_log().unwrap();
    assert!(matches!(disk.put("after", b"late"), Err(onetrip_storage::StorageError::Ended)));
    drop(disk);
    let disk = open(dir.path());
    assert_eq!(disk.lsn(), lsn);
    assert_eq!((disk.get("before"), disk.get("after")), (Some(b"kept".into()), None));
}

#[test]
fn a_log_that_waits_gives_up_old_entries_but_none_that_are_held() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    found(&disk, 0);
    save(&disk, 0, Save { entries: entries(1..=9, 1), ..Save::default() });
    disk.hold_writes(true);
    disk.hold_log([(0, 4)].into());
    let later =
        Save { entries: entries(10..=12, 1), compact_log_below: Some(8), ..Save::default() };
    disk.save(vec![ShardSave { shard: 0, save: later, snapshot_cells: None }], || {});
    let began = Instant::now();
    while disk.log_spans() == [(0, (1, 9))] && began.elapsed() < Duration::from_secs(60) {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(disk.log_spans(), [(0, (5, 9))]);
    assert_eq!(open(copy_folder(dir.path()).path()).log_spans(), [(0, (5, 9))]);
    disk.hold_writes(false);
    save(&disk, 0, Save::default());
    assert_eq!(disk.log_spans(), [(0, (5, 12))]);
}
