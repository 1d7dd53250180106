//! The state that every apply batch rewrites stays small.

use onetrip_commands::{Command, Executor, Moment, Reply};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Regions, RequestId, SessionId};
use onetrip_protocol::message::{Execute, Request, ToReplica};
use onetrip_protocol::state::STATE_CELL;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{EPOCH_MS, Host, Message, Notice, World};

const CLIENT: u64 = 15;
const SECOND_US: u64 = 1_000_000;

/// Sends the writes, each a birth time and a number, and never says that any has completed.
fn send(world: &mut World, writes: impl Iterator<Item = (u64, u64)>, words: &[&str]) {
    for (sent, (born_ms, seq)) in writes.enumerate() {
        let request = Request {
            id: RequestId { session: SessionId { client: CLIENT, born_ms }, seq },
            completed_below: 1,
            follows: Default::default(),
            region: 0,
            origin: None,
            deadline: Default::default(),
            command: Command::parse(words, Moment::default()).unwrap(),
        };
        let execute = Some(Execute { view: Default::default(), witnesses: Regions::NONE });
        let write = ToReplica::Write { request: codec::encode(&request), record: false, execute };
        world.env.send(Host::of_client(CLIENT), Host::Node(0), Message::Request(0, CLIENT, write));
        if sent % 200 == 0 {
            world.run_until(world.env.now_us + 20_000);
        }
    }
}

/// Lets the story play on one node, waits, and gives the sizes of the state and of the stored
/// replies.
fn sizes_after(wait_us: u64, story: impl FnOnce(&mut World)) -> (usize, usize) {
    let (mut setup, mut executor) = (Setup::calm(1), Executor::default());
    setup.replica.session_ttl_ms = 100_000;
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5 * SECOND_US);
    story(&mut world);
    world.run_until(world.env.now_us + wait_us);
    let cells = world.machines[0].disk.replicas[&0].contents();
    let replies = cells.iter().filter(|(cell, _)| cell.starts_with(b"\0reply"));
    (cells.get(STATE_CELL).unwrap().len(), replies.map(|(_, reply)| reply.len()).sum())
}

#[test]
fn replies_of_a_client_that_vanished_leave_the_state_and_at_last_the_store() {
    let story = |world: &mut World| {
        send(world, [(EPOCH_MS, 1)].into_iter(), &["SET", "x", &"x".repeat(10_000)]);
        send(world, (2..1002).map(|seq| (EPOCH_MS, seq)), &["GET", "x"]);
    };
    let (state_bytes, stored_bytes) = sizes_after(30 * SECOND_US, story);
    assert!(state_bytes < 200 && stored_bytes > 10_000_000, "{state_bytes} and {stored_bytes}");
    assert_eq!(sizes_after(330 * SECOND_US, story).1, 0);
}

/// The pipeline's client sends nothing more, so it never says that it has had the last replies.
#[test]
fn apply_batches_do_not_rewrite_the_replies_of_a_pipeline_that_has_ended() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    // Sends so many copies of a command at once, and gives the largest state stored meanwhile.
    let call = |world: &mut World, gateway, count, words: &[&str]| {
        let command = Command::parse(words, Moment::default()).unwrap();
        (0..count).for_each(|ticket| world.submit(gateway, 0, command.clone(), ticket));
        let (mut answers, mut state_bytes) = (0, 0);
        while answers < count {
            world.run_until(world.env.now_us + 10_000);
            for notice in std::mem::take(&mut world.env.notices) {
                let Notice::Answered(_, result) = notice else { continue };
                assert!(!Reply::decode(&result.unwrap().reply).is_error());
                answers += 1;
            }
            let cells = world.machines[0].disk.replicas[&0].contents();
            state_bytes = state_bytes.max(cells.get(STATE_CELL).unwrap().len());
        }
        state_bytes
    };
    world.run_until(5 * SECOND_US);
    call(&mut world, 1, 1, &["SET", "v", &"x".repeat(16_000)]);
    call(&mut world, 1, 1_000, &["GET", "v"]);
    let sizes = Vec::from_iter((0..200).map(|_| call(&mut world, 0, 1, &["INCR", "n"])));

    // A session may keep a megabyte there until it is idle, of the 16 that its replies take.
    let (most_bytes, last_bytes) = (*sizes.iter().max().unwrap(), sizes[199]);
    assert!((500_000..1_100_000).contains(&most_bytes), "{most_bytes}");
    assert!(last_bytes < 1_000, "{last_bytes}");
}

#[test]
fn countless_sessions_are_bounded() {
    let flood = (1..150_000).map(|age_ms| (EPOCH_MS - 150_000 + age_ms, 1));
    let (state_bytes, _) = sizes_after(30 * SECOND_US, |world| send(world, flood, &["GET", "x"]));
    assert!(state_bytes < 1 << 20, "{state_bytes}");
}

#[test]
fn replies_of_a_session_that_is_dated_in_the_future_leave_the_store() {
    let story = |world: &mut World| {
        send(world, [(2 * EPOCH_MS, 1)].into_iter(), &["SET", "x", &"x".repeat(10_000)]);
        send(world, (2..102).map(|seq| (2 * EPOCH_MS, seq)), &["GET", "x"]);
    };
    assert_eq!(sizes_after(330 * SECOND_US, story).1, 0);
}
