//! A restore writes cells that its commands do not name, so recovery can't tell what waits for
//! them.

use onetrip_commands::changes::is_note;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::{Contents, Gate, GateState, Inspection};
use onetrip_commands::{Cells, Command, Executor, Moment, Once, Op, Outcome, Reply};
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

/// Writes the cells that this command leaves in an empty shard.
fn write_of(words: &[&str]) -> Command {
    let outcome = Executor::default().execute(&command(words), Default::default(), 0, &Empty);
    let Outcome::Done { effects, .. } = outcome else { panic!("nothing holds the key") };
    let cells = effects.iter().filter(|(cell, _)| !is_note(cell));
    let cells = cells.map(|(cell, value)| (&cell[..], value.as_deref().unwrap()));
    Gate::new(0, 1).write(1, cells.collect())
}

fn call(world: &mut World, command: Command) -> Reply {
    world.submit(1, 0, command, 0);
    answer(world, 1_000_000).expect("the cluster is calm")
}

fn contents(world: &mut World) -> Contents {
    let reply = call(world, Gate::new(0, 1).inspect(b""));
    Inspection::from_reply(&reply).unwrap_or_else(|| panic!("{reply:?}")).contents
}

#[test]
fn users_are_kept_out_of_half_a_restore_by_every_leader() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let (gate, loading) = (Gate::new(0, 1), GateState::Loading { restore: 1, file: 2 });
    let (shut, write) = (gate.change(GateState::Unused, loading), write_of(&["SET", "x", "100"]));
    assert_eq!(call(&mut world, shut.clone()), Reply::OK);
    assert_eq!(call(&mut world, write.clone()), Reply::OK);

    let assert_refused = |world: &mut World| {
        let (read, write) = (command(&["GET", "x"]), command(&["INCR", "x"]));
        for command in [read, write, Flush::command(0, 1), Command::fetch_script(b"sha")] {
            assert_eq!(call(world, command).encode(), Gate::refusal());
        }
    };
    assert_refused(&mut world);
    world.cut_power(world.leader(0).unwrap().0);
    world.run_until(world.env.now_us + 10_000_000);
    assert_refused(&mut world);

    assert_eq!(call(&mut world, gate.change(loading, GateState::Done { restore: 1 })), Reply::OK);
    assert_eq!(call(&mut world, command(&["INCR", "x"])), Reply::Int(101));
    for late_repeat in [shut, write] {
        assert!(call(&mut world, late_repeat).is_error());
    }
    assert_eq!(call(&mut world, command(&["INCR", "x"])), Reply::Int(102));
}

#[test]
fn a_shard_is_not_empty_until_the_fields_of_a_deleted_hash_are_gone() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let fields: Vec<_> = (0..2_000).map(|field| field.to_string()).collect();
    let mut words = vec!["HSET", "items"];
    words.extend(fields.iter().flat_map(|field| [field, "1"]));
    assert_eq!(call(&mut world, command(&words)), Reply::Int(2_000));
    assert_eq!(contents(&mut world), Contents::Keys);

    // The look is right behind the deletion, so no sweep comes between them.
    world.submit(1, 0, command(&["DEL", "items"]), 0);
    world.submit(1, 0, Gate::new(0, 1).inspect(b""), 1);
    let replies = [(); 2].map(|()| answer(&mut world, 1_000_000).unwrap());
    let found = replies.iter().find_map(Inspection::from_reply);
    assert_eq!(found.unwrap().contents, Contents::Unsettled);
    world.run_until(world.env.now_us + 5_000_000);
    assert_eq!(contents(&mut world), Contents::Empty);
}

#[test]
fn a_finished_restore_is_seen_by_a_leader_that_serves_while_it_replays() {
    let (setup, mut executor) = (Setup::calm(3), Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    world.run_until(5_000_000);
    let (gate, (leader, _)) = (Gate::new(0, 1), world.leader(0).unwrap());
    let loading = GateState::Loading { restore: 1, file: 2 };
    for step in [gate.change(GateState::Unused, loading), write_of(&["SET", "x", "restored"])] {
        world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
        world.submit(1, 0, step, 0);
        assert_eq!(answer(&mut world, 300_000), None, "it waits for the log");
        world.heal();
        assert_eq!(answer(&mut world, 1_000_000), Some(Reply::OK));
    }
    world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
    world.submit(1, 0, gate.change(loading, GateState::Done { restore: 1 }), 0);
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

#[test]
fn no_token_outlives_the_clearing_of_a_shard_whose_leader_dies_at_its_last_step() {
    for is_step_lost in [false, true] {
        let (mut setup, mut executor) = (Setup::calm(3), Executor::default());
        setup.replica.token_life_ms = 600_000;
        let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
        world.run_until(5_000_000);
        // The first token is packed. The second lives too long for that, and has a cell.
        let pay = |(token, life_ms): (&'static str, u64)| {
            let op = Op::parse(vec!["INCR".into(), "gold".into()]).unwrap();
            let once = Once::with_life(token.into(), life_ms);
            Command::single(&op, Some(&once), Moment::default()).unwrap()
        };
        let tokens = [("packed", 60_000), ("loose", 86_400_000)];
        let pay_all = |world: &mut World| tokens.map(|token| call(world, pay(token)));
        assert_eq!(pay_all(&mut world), [Reply::Int(1), Reply::Int(2)]);

        let (gate, clearing) = (Gate::new(0, 1), GateState::Clearing { restore: 1, file: 2 });
        assert_eq!(call(&mut world, gate.change(GateState::Unused, clearing)), Reply::OK);
        if is_step_lost {
            world.env.network.add_filter(Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL));
        }
        world.submit(1, 0, gate.clear(1), 0);
        let early = answer(&mut world, 300_000);
        world.cut_power(world.leader(0).unwrap().0);
        world.heal();
        let late = answer(&mut world, 10_000_000);
        assert_eq!(early.or(late), Some(Reply::OK));
        let loading = GateState::Loading { restore: 1, file: 2 };
        assert_eq!(
            call(&mut world, gate.change(loading, GateState::Done { restore: 1 })),
            Reply::OK
        );

        assert_eq!(call(&mut world, command(&["INCRBY", "gold", "10"])), Reply::Int(10));
        assert!(call(&mut world, gate.clear(1)).is_error(), "a late step must delete nothing");
        for _repeat in 0..2 {
            assert_eq!(pay_all(&mut world), [Reply::Int(11), Reply::Int(12)]);
        }
    }
}
