//! What the hostile client of the random schedules once found.

use onetrip_commands::transaction::{AttemptId, Step, Wanted};
use onetrip_commands::{Command, Executor, Key, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, Regions, RequestId, SessionId};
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

/// Has the witnesses on these nodes record the write, which follows all before it in its session.
fn record(world: &mut World, nodes: &[NodeId], (client, seq): (u64, u64), command: Command) {
    let shard = command.keys[0].shard(world.env.setup.shards);
    let id = RequestId { session: SessionId { client, born_ms: EPOCH_MS }, seq };
    let follows = (1..seq).collect();
    let request = Request { id, completed_below: 0, follows, region: 0, origin: None, command };
    let write = ToReplica::Write { request: request.encode(), record: true, execute: None };
    for &node in nodes {
        let message = Message::Request(shard, client, write.clone());
        world.env.send(Host::of_client(client), Host::Node(node), message);
    }
}

#[test]
fn a_read_with_two_bodies_does_not_keep_anothers_decision_from_being_replayed() {
    let (setup, mut executor) = (Setup { shards: 2, ..Setup::calm(5) }, Executor::default());
    let id = |serial| AttemptId::new(b"x", EPOCH_MS, CLIENT, serial);
    let lock = |serial, name| {
        let (id, wanted) = (id(serial), Wanted::default());
        let (is_early, may_offer, spare_busy) = (false, false, false);
        let step = Step::Lock { id, is_early, may_offer, wanted, spare_busy, stamp_ms: None };
        step.on(command(&["GET", name]).keys, EPOCH_MS)
    };
    let decide = Step::Decide { id: id(3), after: vec![], requests: vec![], carried: vec![] };
    let decide = decide.on(vec![Key::user(b"{x}free"), id(3).key().clone()], EPOCH_MS);
    let (shard, mut stalls) = (id(1).key().shard(2), 0);
    // The new leader takes the body that its own witness has, so each node is tried.
    for odd_one in 0..5 {
        let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
        let (reader, honest) = (CLIENT - 2, CLIENT - 1);
        let others = Vec::from_iter((0..5).filter(|&node| node != odd_one));
        world.run_until(5_000_000);
        send_to_all(&mut world, 1, lock(1, "{a}held"), true);
        world.run_until(5_600_000);
        record(&mut world, &[odd_one], (reader, 1), command(&["MGET", "{a}held", "{x}free"]));
        record(&mut world, &others, (reader, 1), command(&["GET", "{x}other"]));
        record(&mut world, &others, (honest, 1), lock(2, "{x}free"));
        record(&mut world, &others, (honest, 2), decide.clone());
        world.run_until(5_900_000);
        world.crash(world.leader(shard).unwrap().0);
        world.run_until(20_000_000);
        let counters = world.leader(shard).unwrap().1.counters;
        assert_eq!(counters.recovered_writes, 3, "node {odd_one} had the other body");
        stalls += counters.stalled_replays;
    }
    assert!(stalls > 0);
}
