//! Work that a restart finds, on a disk with little room.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::replica::Save;
use onetrip_protocol::state::STATE_CELL;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave};

use crate::copies::{entry, save};
use crate::image::Image;
use crate::machine::{Call, Machine, Room};
use crate::model::{self, LARGE_COPY};
use crate::unfinished::Unfinished;
use crate::workload::{Expected, TIGHT, small_disk};

const MIB: u64 = 1 << 20;

fn open(machine: &Machine, log_bytes: u64) -> Arc<Disk> {
    let settings =
        DiskSettings { log_bytes, purge_every: Duration::from_millis(1), ..small_disk() };
    Disk::open(machine.root(), settings, Arc::new(|error| panic!("{error}"))).unwrap()
}

pub fn wait_until(what: &str, is_done: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < Duration::from_secs(120), "timed out until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A discarded copy lies next to it, and is reclaimed first.
#[test]
fn an_unfinished_copy_is_not_reclaimed_before_or_after_it_is_installed() {
    let machine = Machine::boot(Image::default(), None);
    let disk = open(&machine, MIB);
    disk.create(&[NewReplica::empty(0, ReplicaId::new(1, 0, 0))]).unwrap();
    let copy = |disk: &Disk, count| {
        let mut copy = Unfinished { staged: disk.stage(), shard: 0, base: 7, count: 0 };
        (0..count).step_by(40).for_each(|_| copy.add(40).unwrap());
        copy.staged.settle().and_then(|()| disk.flush()).unwrap();
        copy
    };
    let _half = copy(&disk, LARGE_COPY / 2);
    let _needless = copy(&disk, LARGE_COPY);
    let machine = Machine::boot(machine.kill(), None);

    machine.set_room(Some(TIGHT));
    let disk = open(&machine, MIB);
    let reclaim = |needless: Unfinished| {
        let cells = needless.staged.id();
        drop(needless);
        wait_until("a discarded copy is gone", || disk.approximate_bytes(cells) < MIB / 8);
    };
    let mut found = Unfinished::resume_all(&disk, &Expected::default()).unwrap();
    reclaim(found.remove(1));
    let mut half = found.remove(0);
    half.check().unwrap();
    half.add(LARGE_COPY).unwrap();
    half.staged.write([(STATE_CELL, &model::state(7, 7, LARGE_COPY)[..])]).unwrap();
    half.staged.make_durable().unwrap();
    let (save, (tell, synced)) =
        (Save { install_snapshot: Some(7), ..Save::default() }, mpsc::channel());
    let install = ShardSave { shard: 0, save, snapshot_cells: Some(half.staged.keep()) };
    disk.save(vec![install], move || _ = tell.send(()));
    synced.recv().unwrap();
    reclaim(copy(&disk, LARGE_COPY));
    assert_eq!(model::read(&disk).unwrap().1[&0].1.unwrap().snapshot_cells, LARGE_COPY);
}

/// The log has 24 MiB of live entries, and the disk room for half as much.
fn restart_with_a_long_log(log_bytes: u64, erases: bool) {
    const LAST: u64 = 240;
    let machine = Machine::boot(Image::default(), None);
    let disk = open(&machine, 64 * MIB);
    disk.create(&[NewReplica::empty(0, ReplicaId::new(1, 0, 0))]).unwrap();
    (1..=LAST).for_each(|index| save(&disk, 0, vec![entry(index, MIB as usize / 10)], None));
    let machine = Machine::boot(machine.kill(), None);

    machine.set_room(Some(Room::Within(machine.used_bytes() + 12 * MIB)));
    let (tell, asked) = mpsc::channel();
    machine.spy(move |call, _| {
        if call == Call::AskForRoom && std::thread::current().name() == Some("log-purge") {
            _ = tell.send(());
        }
    });
    let disk = open(&machine, log_bytes);
    if erases {
        disk.erase(1).unwrap();
    }
    // raft-engine copies a long log only when it is asked for the tenth time.
    for _ in 0..12 {
        _ = asked.recv_timeout(Duration::from_millis(100));
    }
    let has_first_file = || machine.root().join("log/0000000000000001.raftlog").exists();
    assert!(has_first_file() && machine.free_bytes() > Some(8 * MIB));
    save(&disk, 0, Vec::new(), Some(LAST));
    wait_until("the log's old files are gone", || !has_first_file());
}

#[test]
fn a_round_of_erasure_waits_for_the_room_to_copy_entries_from_before_a_restart() {
    restart_with_a_long_log(64 * MIB, true);
}

#[test]
fn a_purge_waits_for_the_room_to_copy_entries_from_before_a_restart() {
    restart_with_a_long_log(4 * MIB, false);
}
