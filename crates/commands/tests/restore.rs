//! Cells of a backup that mean something else in the shard that they are restored into.

mod common;

use common::Shard;
use onetrip_commands::functions::{Function, Libraries, Library};
use onetrip_commands::restore::{Gate, GateState, Survey};
use onetrip_commands::{Command, GARBAGE_INDEX, Reply, limits};

/// A backup during a flush leaves out the key's header and fields, but not its place in the sweep.
#[test]
fn a_restored_place_of_the_sweep_revives_no_deleted_members() {
    for (add, value, count) in [("HSET", " 1", "HLEN"), ("SADD", "", "SCARD")] {
        let fill = |shard: &mut Shard| {
            let members: String = (0..2_000).map(|member| format!(" {member}{value}")).collect();
            assert!(!shard.run(&format!("{add} k{members}")).is_error());
        };
        let (mut old, mut new) = (Shard::default(), Shard::default());
        fill(&mut old);
        old.run("DEL k");
        fill(&mut old);
        old.sweep();
        old.run("DEL k");
        let filed = old.cells.iter().filter(|(cell, _)| cell[0] == GARBAGE_INDEX);
        let filed: Vec<_> = filed.map(|(cell, value)| (&cell[..], &value[..])).collect();
        assert_eq!(filed.len(), 1);

        let (gate, loading) = (Gate::new(0, 1), GateState::Loading { restore: 1, file: 2 });
        assert_eq!(new.submit(&gate.change(GateState::Unused, loading)), Reply::OK);
        assert_eq!(new.submit(&gate.write(1, filed)), Reply::OK);
        fill(&mut new);
        new.run("DEL k");
        new.sweep();
        assert_eq!(new.run(&format!("{count} k")), Reply::Int(0));
        assert!(new.cells.len() < 10, "{add} left {} cells", new.cells.len());
    }
}

/// Restores all of `backup` in place of what `shard` holds.
fn roll_back(shard: &mut Shard, backup: &Shard) {
    let (mut survey, mut cells) = (Survey::default(), Vec::new());
    backup.cells.iter().for_each(|(cell, value)| survey.note(cell, value).unwrap());
    let plan = survey.settle().unwrap();
    for (cell, value) in backup.cells.iter() {
        plan.copy(cell, value, |cell, value| cells.push((cell.to_vec(), value.to_vec())));
    }
    let (gate, clearing) = (Gate::new(0, 1), GateState::Clearing { restore: 1, file: 2 });
    let (loading, done) =
        (GateState::Loading { restore: 1, file: 2 }, GateState::Done { restore: 1 });
    for step in [
        gate.change(GateState::Unused, clearing),
        gate.clear(1),
        gate.write(1, cells.iter().map(|(cell, value)| (&cell[..], &value[..])).collect()),
        gate.change(loading, done),
    ] {
        assert_eq!(shard.submit(&step), Reply::OK);
    }
}

#[test]
fn a_rollback_restores_its_libraries_and_keeps_those_that_do_not_clash() {
    let shard_with = |libraries: &[(&str, &str)]| {
        let (mut shard, mut all) = (Shard::default(), Libraries::default());
        for &(name, function) in libraries {
            let function = Function { name: function.into(), description: None, flags: Vec::new() };
            all.add(name, Library { source: "".into(), functions: vec![function] }, false).unwrap();
        }
        assert_eq!(shard.submit(&all.store(&Reply::Nil).unwrap()), Reply::OK);
        shard
    };
    let mut shard = shard_with(&[("shop", "sell"), ("store", "buy"), ("auction", "bid")]);
    roll_back(&mut shard, &shard_with(&[("shop", "buy")]));
    let mut expected = shard_with(&[("shop", "buy"), ("auction", "bid")]);
    assert_eq!(shard.submit(&Libraries::fetch()), expected.submit(&Libraries::fetch()));
}

#[test]
fn a_script_that_either_side_of_a_rollback_has_loaded_stays_for_good() {
    let loaded = Command::store_script(b"return 1").unwrap();
    let evaluated = Command::keep_script(b"return 1", 0).unwrap();
    for (in_shard, in_backup) in [(&loaded, &evaluated), (&evaluated, &loaded)] {
        let (mut shard, mut backup) = (Shard::default(), Shard::default());
        let Reply::Bulk(sha) = shard.submit(in_shard) else { panic!("it was not stored") };
        backup.submit(in_backup);
        roll_back(&mut shard, &backup);
        shard.now_ms = 2 * limits::EVAL_SCRIPT_MS;
        shard.sweep();
        assert_eq!(shard.submit(&Command::fetch_script(&sha)), Reply::bulk("return 1"));
    }
}
