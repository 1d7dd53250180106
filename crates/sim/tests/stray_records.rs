//! Records that no entry will free, or that cannot be replayed, hold nothing up.

use onetrip_commands::transaction::{AttemptId, Step, Wanted};
use onetrip_commands::{Command, Executor, Key, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{NodeId, Regions, RequestId, SessionId};
use onetrip_protocol::message::{Execute, Request, ToReplica};
use onetrip_protocol::replica::Counters;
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
        deadline: Default::default(),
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
fn a_write_that_its_session_has_gone_past_leaves_no_record() {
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

/// Has the witnesses on these nodes record the write, which follows all but its session's first.
fn record(world: &mut World, nodes: &[NodeId], (client, seq): (u64, u64), command: Command) {
    let shard = command.keys[0].shard(world.env.setup.shards);
    let id = RequestId { session: SessionId { client, born_ms: EPOCH_MS }, seq };
    let follows = (2..seq).collect();
    let request = Request {
        id,
        completed_below: 0,
        follows,
        region: 0,
        origin: None,
        command,
        deadline: Default::default(),
    };
    let write = ToReplica::Write { request: request.encode(), record: true, execute: None };
    for &node in nodes {
        let message = Message::Request(shard, client, write.clone());
        world.env.send(Host::of_client(client), Host::Node(node), message);
    }
}

/// `give_read` has the witnesses record a read. A lock step and a decision on one of its keys then
/// get their quorum, and the leader dies. Returns what the next one has counted.
fn replay_decision_after(give_read: impl FnOnce(&mut World), nodes: &[NodeId]) -> Counters {
    let (setup, mut executor) = (Setup { shards: 2, ..Setup::calm(5) }, Executor::default());
    let id = |serial| AttemptId::new(b"x", EPOCH_MS, CLIENT, serial);
    // Witnesses refuse a request from the leader's region whose date is old.
    let sent_ms = EPOCH_MS + 5_000;
    let lock = |serial, name| {
        let (id, wanted) = (id(serial), Wanted::default());
        let (is_early, may_offer, spare_busy) = (false, false, false);
        let step = Step::Lock { id, is_early, may_offer, wanted, spare_busy, stamp_ms: None };
        step.on(command(&["GET", name]).keys, sent_ms)
    };
    let decide = Step::Decide { id: id(3), after: vec![], requests: vec![], carried: vec![] };
    let decide = decide.on(vec![Key::user(b"{x}free"), id(3).key().clone()], sent_ms);
    let shard = id(1).key().shard(2);
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    // No replay stalls on a lock that is old enough to be listed as lasting.
    world.run_until(5_500_000);
    send_to_all(&mut world, 1, lock(1, "{a}held"), true);
    world.run_until(5_600_000);
    give_read(&mut world);
    record(&mut world, nodes, (CLIENT - 1, 2), lock(2, "{x}free"));
    record(&mut world, nodes, (CLIENT - 1, 3), decide);
    world.run_until(5_900_000);
    world.crash(world.leader(shard).unwrap().0);
    world.run_until(20_000_000);
    world.leader(shard).unwrap().1.counters
}

/// Only a request of the same session can have a quorum beside the steps on their key.
#[test]
fn a_read_that_stalls_does_not_keep_a_decision_from_being_replayed() {
    let (all, read) = ([0, 1, 2, 3, 4], command(&["MGET", "{a}held", "{x}free"]));
    let counters = replay_decision_after(|world| record(world, &all, (CLIENT - 1, 1), read), &all);
    assert!(counters.stalled_replays > 0);
    assert_eq!(counters.recovered_writes, 3);
}
