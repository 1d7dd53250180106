//! A power cut while a purge copies its own copies, which are by then the only ones.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::replica::Save;
use onetrip_protocol::replica::raft::Entry;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave};

use crate::image::Image;
use crate::life::Life;
use crate::machine::{Call, Fault, Machine, Plan};
use crate::workload::Expected;
use crate::{Run, model, run};

/// Each file takes 512 KB, or four of a purge's batches.
const LOG_BYTES: u64 = 16 << 20;
const BUSY: ShardId = 0;
/// Its entries are given up once they are copied, and then most copies are dead.
const DOOMED: ShardId = 1;
/// Each of the others has one entry that fills a batch. Their copies take three files.
const SHARDS: ShardId = 12;

pub fn entry(index: Index, bytes: usize) -> Entry {
    Entry { index, data: vec![7; bytes].into(), ..Entry::default() }
}

pub fn save(disk: &Disk, shard: ShardId, entries: Vec<Entry>, compact_log_below: Option<Index>) {
    let (save, (synced, wait)) =
        (Save { entries, compact_log_below, ..Save::default() }, mpsc::channel());
    disk.save(vec![ShardSave { shard, save, snapshot_cells: None }], move || _ = synced.send(()));
    wait.recv().unwrap();
}

/// Dies at an fsync of the fourth file of copies, which is the first to hold copies of copies.
fn die_in_the_second_copying(after: u32) -> (Image, Expected) {
    let plan = Plan { fault: Fault::Death, call: Call::Sync, file: "04.rewrite", after };
    let machine = Machine::boot(Image::default(), Some(plan));
    let purge_every = Duration::from_millis(1);
    let settings = DiskSettings { log_bytes: LOG_BYTES, purge_every, ..DiskSettings::new(8 << 20) };
    let disk = Disk::open(machine.root(), settings, Arc::new(|error| panic!("{error}"))).unwrap();
    let new = |shard| NewReplica::empty(shard, ReplicaId::new(1, 0, 0));
    disk.create(&(0..SHARDS).map(new).collect::<Vec<_>>()).unwrap();
    save(&disk, DOOMED, (1..=200).map(|index| entry(index, 0)).collect(), None);
    (DOOMED + 1..SHARDS).for_each(|shard| save(&disk, shard, vec![entry(1, 140_000)], None));

    let (began, mut index) = (Instant::now(), 0);
    let mut turn_over = || {
        assert!(began.elapsed() < Duration::from_secs(300), "the purge never came");
        index += 1;
        save(&disk, BUSY, vec![entry(index, 300_000)], Some(index));
    };
    let has = |name: &str| machine.root().join("log").join(name).exists();
    let has_originals = || (1..=4).any(|number| has(&format!("{number:016}.raftlog")));
    while has_originals() {
        turn_over();
    }
    save(&disk, DOOMED, Vec::new(), Some(200));
    let mut expected = Expected { confirmed: model::read(&disk).unwrap().0, ..Expected::default() };
    while !machine.is_dead() {
        turn_over();
        let found = model::read(&disk).unwrap().0;
        match machine.is_dead() {
            true => expected.unconfirmed = Some(found),
            false => expected.confirmed = found,
        }
    }
    (machine.kill(), expected)
}

#[test]
fn a_power_cut_while_copies_are_copied_again_is_no_damage() {
    run(0..1, |run: &mut Run| {
        for after in 1..4 {
            let (dead, expected) = die_in_the_second_copying(after);
            for _ in 0..5 {
                let mut image = dead.clone();
                image.lose_one_page(&mut run.random);
                let life = Life { log_bytes: LOG_BYTES, ..run.life(0) };
                let outcome = life.live(&Machine::boot(image, None), expected.clone());
                outcome.map_err(|wrong| format!("a sound disk: {wrong}"))?;
                run.count("Death while copies are copied".into());
            }
        }
        Ok(())
    });
}
