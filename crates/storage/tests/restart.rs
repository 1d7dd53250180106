//! What a start reads. It counts the whole process's reads, so it shares its process with no other
//! test.

use std::sync::{Arc, mpsc};

use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ReplicaId, ShardId};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{Save, StreamBatch, StreamedRecord};
use onetrip_protocol::state::State;
use onetrip_storage::{Disk, DiskSettings, NewReplica, ShardSave};

const SHARDS: ShardId = 32;
const LAST: u64 = 400;

/// From any file, cached or not. Zero if the kernel does not count that.
fn bytes_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap_or(0)
}

fn entry(shard: ShardId, index: u64, term: u64) -> Entry {
    Entry {
        index,
        term,
        data: format!("{shard}/{index}/{term} ").repeat(100).into(),
        ..Entry::default()
    }
}

fn record(shard: ShardId, number: u64) -> (u64, Bytes) {
    (number, format!("record {shard}/{number}").into())
}

#[test]
fn a_start_reads_the_log_once_however_many_replicas_share_it() {
    let dir = tempfile::tempdir().unwrap();
    let open = || {
        Disk::open(dir.path(), DiskSettings::new(8 << 20), Arc::new(|error| panic!("{error}")))
            .unwrap()
    };
    let disk = open();
    let bootstrap_node = |shard: ShardId| {
        let id = ReplicaId::new(1, 0, shard.into());
        NewReplica {
            shard,
            id,
            state: Some(codec::encode(&State::initial(vec![id]))),
            cells: Vec::new(),
        }
    };
    disk.create(&Vec::from_iter((0..SHARDS).map(bootstrap_node))).unwrap();
    // Bootstrap nodes have stored entry 1. A new term replaces the second half of what the first
    // had logged.
    let logged =
        (1..=LAST).map(|index| (index, 1)).chain((LAST / 2..=LAST).map(|index| (index, 2)));
    for (number, (index, term)) in (0..).zip(logged.clone()) {
        let save = |shard| {
            let (entries, records) = (vec![entry(shard, index, term)], Some(record(shard, number)));
            ShardSave {
                shard,
                save: Save { entries, records, ..Save::default() },
                snapshot_cells: None,
            }
        };
        let (synced, wait) = mpsc::channel();
        let mut records = Vec::new();
        for shard in 0..SHARDS {
            let (replica, (term, body)) =
                (ReplicaId::new(1, 0, shard.into()), record(shard, number));
            StreamedRecord { shard, replica, term, body: &body }.encode_into(&mut records);
        }
        let batch = Some(StreamBatch { records: records.into(), ..StreamBatch::default() });
        disk.queue_save((0..SHARDS).map(save).collect(), batch, move || synced.send(()).unwrap());
        disk.wake_log();
        wait.recv().unwrap();
    }
    drop(disk);

    let disk = open();
    let before = bytes_read();
    disk.prefetch();
    for shard in 0..SHARDS {
        let found = disk.load(shard).unwrap().unwrap();
        let expected =
            (2..=LAST).map(|index| entry(shard, index, if index < LAST / 2 { 1 } else { 2 }));
        assert!(found.log.entries(2, LAST + 1, u64::MAX).into_iter().eq(expected));
        assert!(found.saved.streamed == found.saved.records);
        assert!(
            found
                .saved
                .records
                .into_iter()
                .eq((0..logged.clone().count() as u64).map(|n| record(shard, n)))
        );
    }
    let (read, log_bytes) = (bytes_read() - before, disk.stats().log_bytes);
    assert!(read <= 2 * log_bytes, "{read} bytes were read for a log of {log_bytes}");
}
