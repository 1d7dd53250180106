//! The node's stream of witness records.

use super::*;

fn id(shard: ShardId) -> ReplicaId {
    ReplicaId::new(1, 0, shard.into())
}

/// One record for each of the shards. Its term is the batch's time.
pub fn batch(made_us: u64, shards: &[ShardId]) -> StreamBatch {
    let (mut records, body) = (Vec::new(), &entry(made_us, 0).data);
    for &shard in shards {
        let record = StreamedRecord { shard, replica: id(shard), term: made_us, body };
        record.encode_into(&mut records);
    }
    StreamBatch { records: records.into(), made_us, needs: Vec::new() }
}

fn append(disk: &Disk, batch: StreamBatch) {
    save_round(disk, Vec::new(), Some(batch));
}

fn need(disk: &Disk, shard: ShardId, since_us: Option<u64>) {
    append(disk, StreamBatch { needs: vec![(shard, since_us)], ..StreamBatch::default() });
}

/// The times of each shard's records, if the node were killed now.
fn after_a_kill<const SHARDS: usize>(dir: &Path) -> [Vec<u64>; SHARDS] {
    let copy = copy_folder(dir);
    let disk = open(copy.path());
    std::array::from_fn(|shard| {
        let records = disk.load(shard as ShardId).unwrap().unwrap().saved.streamed;
        records.iter().for_each(|(term, body)| assert_eq!(body, &entry(*term, 0).data));
        records.into_iter().map(|(term, _)| term).collect()
    })
}

#[test]
fn records_stay_until_no_shard_needs_their_batch() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    (0..2).for_each(|shard| _ = found(&disk, shard));
    for (made_us, shards) in [(10, &[0, 1][..]), (20, &[1]), (30, &[1, 0])] {
        append(&disk, batch(made_us, shards));
    }
    let lsn = disk.lsn();
    need(&disk, 0, Some(30));
    assert_eq!(disk.lsn(), lsn, "nothing had to be written");
    assert_eq!(after_a_kill(dir.path()), [vec![10, 30], vec![10, 20, 30]]);
    need(&disk, 1, Some(20));
    assert_eq!(after_a_kill(dir.path()), [vec![30], vec![20, 30]]);
    (0..2).for_each(|shard| need(&disk, shard, None));
    assert_eq!(after_a_kill(dir.path()), [[], []]);
    append(&disk, StreamBatch { needs: vec![(0, Some(40))], ..batch(40, &[0]) });
    need(&disk, 1, None);
    assert_eq!(after_a_kill(dir.path()), [vec![40], vec![]]);
}

/// The clock of the new run has nothing to do with that of the old one.
#[test]
fn after_a_restart_one_shard_cannot_give_up_the_records_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    (0..2).for_each(|shard| _ = found(&disk, shard));
    append(&disk, batch(500, &[0, 1]));
    drop(disk);

    let disk = open(dir.path());
    append(&disk, batch(7, &[1]));
    need(&disk, 0, None);
    assert_eq!(after_a_kill(dir.path()), [vec![500], vec![500, 7]]);
    need(&disk, 1, Some(7));
    assert_eq!(after_a_kill(dir.path()), [vec![], vec![7]]);
}

#[test]
fn a_removed_replicas_records_neither_stay_nor_go_to_its_successor() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open(dir.path());
    [0, 1].into_iter().for_each(|shard| _ = found(&disk, shard));
    [10, 20].into_iter().for_each(|made_us| append(&disk, batch(made_us, &[0, 1])));
    need(&disk, 1, Some(20));
    disk.remove(0);
    save_all(&disk, Vec::new());
    disk.create(&[NewReplica::empty(0, id(99))]).unwrap();
    assert_eq!(disk.load(0).unwrap().unwrap().saved.streamed, []);
    assert_eq!(after_a_kill(dir.path()), [vec![], vec![20]]);
}

#[test]
fn records_that_a_purge_has_copied_are_kept_and_do_not_return_once_they_have_gone() {
    let dir = tempfile::tempdir().unwrap();
    let mut firsts = (1..).step_by(20);
    let mut turn_over = |disk: Arc<Disk>| {
        for first in firsts.by_ref().take(200) {
            let entries = entries(first..=first + 19, 1);
            save(&disk, 0, Save { entries, compact_log_below: Some(first), ..Save::default() });
        }
        wait_until_log_is_within_its_bound(&disk);
    };
    let disk = open(dir.path());
    found(&disk, 0);
    [10, 20].into_iter().for_each(|made_us| append(&disk, batch(made_us, &[0])));
    turn_over(disk.clone());
    need(&disk, 0, Some(20));
    turn_over(disk);
    assert_eq!(after_a_kill(dir.path()), [[20]]);

    let disk = open(dir.path());
    need(&disk, 0, None);
    turn_over(disk.clone());
    append(&disk, StreamBatch { needs: vec![(0, Some(5))], ..batch(5, &[0]) });
    drop(disk);
    assert_eq!(after_a_kill(dir.path()), [[5]]);
}
