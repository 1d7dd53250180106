//! What the hostile client of the random schedules once found.

use onetrip_commands::transaction::{AttemptId, Step, Wanted};
use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Regions, RequestId, SessionId};
use onetrip_protocol::message::{Execute, Request, ToReplica};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{EPOCH_MS, Host, Message, World};

const CLIENT: u64 = 15;

fn command(words: &[&str]) -> Command {
    Command::parse(words, Moment::default()).unwrap()
}

fn send_to_all(world: &mut World, seq: u64, command: Command, execute: bool) {
    let shard = command.keys[0].shard(world.env.setup.shards);
    let request = Request {
        id: RequestId { session: SessionId { client: CLIENT, born_ms: EPOCH_MS }, seq },
        completed_below: seq,
        follows: Default::default(),
        region: 0,
        origin: None,
        command,
    };
    let execute = execute.then_some(Execute { view: Default::default(), witnesses: Regions::NONE });
    let write = ToReplica::Write { request: codec::encode(&request), record: true, execute };
    for node in 0..3 {
        world.env.send(
            Host::of_client(CLIENT),
            Host::Node(node),
            Message::Request(shard, CLIENT, write.clone()),
        );
    }
}

#[test]
fn a_write_falsely_declared_complete_leaves_no_record() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    let records = |world: &World| -> Vec<_> {
        world.machines.iter().map(|machine| machine.status(0).unwrap().witness_records).collect()
    };
    world.run_until(5_000_000);
    send_to_all(&mut world, 1, command(&["INCR", "x"]), false);
    send_to_all(&mut world, 2, command(&["INCR", "x"]), true);
    world.run_until(6_000_000);
    assert_eq!(records(&world), [1, 1, 1]);
    world.run_until(10_000_000);
    assert_eq!(records(&world), [0, 0, 0]);
}

#[test]
fn a_decision_behind_a_write_that_meets_its_own_lock_does_not_hold_up_recovery() {
    let (setup, mut executor) = (Setup { shards: 2, ..Setup::calm(3) }, Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    let (incr, id) = (command(&["INCR", "x"]), AttemptId::new(b"x", EPOCH_MS, CLIENT, 1));
    let (shard, keys) = (incr.keys[0].shard(2), vec![incr.keys[0].clone(), id.key().clone()]);
    let wanted = Wanted::default();
    let lock = Step::Lock {
        id: id.clone(),
        is_early: false,
        may_offer: false,
        wanted,
        spare_busy: false,
        stamp_ms: None,
    };
    let decide = Step::Decide { id, after: vec![], requests: vec![], carried: vec![] };
    world.run_until(5_000_000);
    send_to_all(&mut world, 1, lock.on(incr.keys.clone(), EPOCH_MS), true);
    world.run_until(5_300_000);
    send_to_all(&mut world, 2, incr, false);
    send_to_all(&mut world, 3, decide.on(keys, EPOCH_MS), false);
    world.run_until(5_600_000);
    world.crash(world.leader(shard).unwrap().0);
    world.run_until(15_000_000);
    let (_, status) = world.leader(shard).unwrap();
    assert!(status.counters.stalled_replays > 0 && status.serving);
}
