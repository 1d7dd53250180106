//! A restore writes cells that its commands do not name, so recovery can't tell what waits for
//! them.

use onetrip_commands::restore::Gate;
use onetrip_commands::{Cells, Command, Executor, Moment, Outcome, Reply};
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Hosts, Kind, Notice, World};

struct Empty;

impl Cells for Empty {
    fn get(&self, _: &[u8]) -> Option<bytes::Bytes> {
        None
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

fn command(words: &[&str]) -> Command {
    Command::parse(words, Moment::default()).unwrap()
}

fn answer(world: &mut World, timeout_us: u64) -> Option<Reply> {
    world.run_until(world.env.now_us + timeout_us);
    let Notice::Answered(_, result) = world.env.notices.pop()? else {
        panic!("a promise was broken")
    };
    Some(Reply::decode(&result.unwrap().reply))
}

#[test]
fn a_finished_restore_is_seen_by_a_leader_that_serves_while_it_replays() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let set = executor.execute(&command(&["SET", "x", "restored"]), Default::default(), 0, &Empty);
    let Outcome::Done { effects, .. } = set else { panic!("nothing holds the key") };
    let cells =
        effects.iter().map(|(cell, value)| (&cell[..], value.as_deref().unwrap())).collect();

    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let (gate, (leader, _)) = (Gate::new(0, 1, 1), world.leader(0).unwrap());
    world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
    for step in [gate.open(), gate.write(cells)] {
        world.submit(1, 0, step, 0);
        assert_eq!(answer(&mut world, 300_000), Some(Reply::OK), "it completes by the fast path");
    }
    world.submit(1, 0, gate.close(), 0);
    let closed = answer(&mut world, 300_000);
    world.cut_power(leader);
    world.heal();
    assert_eq!(closed.or_else(|| answer(&mut world, 5_000_000)), Some(Reply::OK));

    // The read waits at the new leader for recovery, and so goes ahead of the replay.
    world.env.network.add_filter(Filter::losing(&[Kind::RecordIds], Hosts::ALL, Hosts::ALL));
    world.submit(2, 0, command(&["GET", "x"]), 0);
    let early = answer(&mut world, 2_000_000);
    world.heal();
    assert_eq!(early.or_else(|| answer(&mut world, 5_000_000)), Some(Reply::bulk("restored")));
}
