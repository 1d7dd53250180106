//! What the hostile client of the random schedules once found.

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Regions, RequestId, SessionId};
use onetrip_protocol::message::{Execute, Request, ToReplica};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{EPOCH_MS, Host, Message, World};

const CLIENT: u64 = 15;

fn send_to_all(world: &mut World, seq: u64, execute: bool) {
    let request = Request {
        id: RequestId { session: SessionId { client: CLIENT, born_ms: EPOCH_MS }, seq },
        completed_below: seq,
        follows: Default::default(),
        region: 0,
        origin: None,
        command: Command::parse(&["INCR", "x"], Moment::default()).unwrap(),
    };
    let execute = execute.then_some(Execute { view: Default::default(), witnesses: Regions::NONE });
    let write = ToReplica::Write { request: codec::encode(&request), record: true, execute };
    for node in 0..3 {
        world.env.send(
            Host::of_client(CLIENT),
            Host::Node(node),
            Message::Request(0, CLIENT, write.clone()),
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
    send_to_all(&mut world, 1, false);
    send_to_all(&mut world, 2, true);
    world.run_until(6_000_000);
    assert_eq!(records(&world), [1, 1, 1]);
    world.run_until(10_000_000);
    assert_eq!(records(&world), [0, 0, 0]);
}
