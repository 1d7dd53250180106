//! A request is answered within the timeout, wherever in its client it has waited.

use onetrip_commands::{Command, Executor, Key, Moment};
use onetrip_protocol::client::Failure;
use onetrip_protocol::settings::TICK_US;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Notice, World};

const BEGIN_US: u64 = 8_000_000;

/// The command waits behind a transaction of its connection until that times out, and then goes to
/// a shard that does not answer.
fn failure_behind_a_transaction(verb: &str) -> Failure {
    let (mut executor, mut setup) = (Executor::default(), Setup { shards: 2, ..Setup::calm(5) });
    // Then the transaction ends at its timeout, since it has sent no decision.
    setup.client.leaders_assist = false;
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    let [a, b] = [0, 1].map(|shard| {
        let mut names = (0..).map(|number| format!("k{number}"));
        names.find(|name| Key::user(name.as_bytes()).shard(2) == shard).unwrap()
    });
    let command = |words: &[&str]| Command::parse(words, Moment::default()).unwrap();
    world.run_until(BEGIN_US);
    (0..5).for_each(|node| world.pause(node));
    world.submit(0, 1, command(&["MSET", &a, "1", &b, "1"]), 0);
    world.run_until(BEGIN_US + 1_000_000);
    world.submit(0, 1, command(&[verb, &a]), 1);
    let due_us = world.env.now_us + setup.client.give_up_after_us + 2 * TICK_US;
    while world.env.now_us < due_us {
        world.run_until(due_us);
        for notice in std::mem::take(&mut world.env.notices) {
            if let Notice::Answered(1, result) = notice {
                return result.expect_err("no node runs");
            }
        }
    }
    panic!("it is not answered in time");
}

#[test]
fn a_read_behind_a_transaction_gets_no_second_timeout() {
    let failure = failure_behind_a_transaction("STRLEN");
    assert_eq!(failure, Failure::TryAgain("the shard did not answer"));
}

/// It has been sent, so it may yet take effect.
#[test]
fn a_write_behind_a_transaction_gets_no_second_timeout() {
    assert!(matches!(failure_behind_a_transaction("INCR"), Failure::Unknown(_)));
}
