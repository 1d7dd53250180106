//! A backup that catches a flush of all shards between its steps.

mod common;

use common::Shard;
use onetrip_commands::restore::Survey;
use onetrip_commands::transaction::{AttemptId, ShardLock, Step, StepReply, Wanted};
use onetrip_commands::{Key, key_of_cell};

fn take(shard: &mut Shard, step: Step, key: &Key) -> StepReply {
    StepReply::decode(&shard.submit(&step.on(vec![key.clone()], 0)).encode()).unwrap()
}

fn restored_keys(shards: &[Shard]) -> Vec<Key> {
    let (mut survey, mut keys) = (Survey::default(), Vec::new());
    let cells = || shards.iter().flat_map(|shard| &shard.cells);
    cells().for_each(|(cell, value)| survey.note(cell, value).unwrap());
    let plan = survey.settle().unwrap();
    for (cell, value) in cells() {
        plan.copy(cell, value, |cell, _| keys.extend(key_of_cell(cell)));
    }
    assert!(plan.settled_cells.is_empty());
    assert_eq!(plan.keys, keys.len() as u64);
    keys
}

#[test]
fn a_restore_finishes_a_flush_only_if_it_was_decided() {
    let (mut shards, flush) = ([Shard::default(), Shard::default()], ShardLock::flush_all(2, 0));
    let keys = [Key::user(b"b"), Key::user(b"a")];
    assert_eq!(keys.each_ref().map(|key| key.shard(2)), [0, 1]);
    shards[0].run("SET b old");
    shards[1].run("SET a old");
    let locks = [0, 1].map(|shard| flush.keys.iter().find(|key| key.shard(2) == shard).unwrap());
    let (id, mut carried) = (AttemptId::new(locks[0].tag(), 1, 2, 3), Vec::new());
    for (shard, key) in shards.iter_mut().zip(locks) {
        let lock = Step::Lock {
            id: id.clone(),
            is_early: false,
            may_offer: false,
            wanted: Wanted::default(),
            spare_busy: false,
            stamp_ms: None,
        };
        let StepReply::Granted(values) = take(shard, lock, key) else { panic!("it is free") };
        carried.extend(values);
    }
    assert_eq!(restored_keys(&shards), keys);

    let requests = vec![flush.clone()];
    let decision = Step::Decide { id: id.clone(), after: Vec::new(), requests, carried };
    let StepReply::Committed(commit) = take(&mut shards[0], decision, id.key()) else {
        panic!("nobody has aborted it")
    };
    assert_eq!(restored_keys(&shards), []);

    take(&mut shards[0], Step::Release { id, changes: commit.write_back }, locks[0]);
    shards[0].run("SET b new");
    assert_eq!(restored_keys(&shards), keys[..1]);
}
