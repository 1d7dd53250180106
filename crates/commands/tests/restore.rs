//! Cells of a backup that mean something else in the shard that they are restored into.

mod common;

use common::Shard;
use onetrip_commands::functions::pasted::{Pasted, Stage};
use onetrip_commands::functions::{Function, Libraries, Library};
use onetrip_commands::restore::{ClosedTag, Gate, GateState, Survey};
use onetrip_commands::{Command, GARBAGE_INDEX, Once, Reply, Scan, limits};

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
    cells.extend(plan.told_times.into_iter().map(|(cell, time)| (cell, time.to_vec())));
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
        assert_eq!(shard.submit(&Pasted::default().store(&all).unwrap()), Reply::OK);
        shard
    };
    let mut shard = shard_with(&[("shop", "sell"), ("store", "buy"), ("auction", "bid")]);
    roll_back(&mut shard, &shard_with(&[("shop", "buy")]));
    let mut expected = shard_with(&[("shop", "buy"), ("auction", "bid")]);
    assert_eq!(shard.submit(&Pasted::fetch()), expected.submit(&Pasted::fetch()));
}

#[test]
fn a_rollback_reaches_the_libraries_that_have_yet_to_move_and_leaves_the_move_as_it_is() {
    let libraries = |source: &'static str| {
        Libraries([("shop".into(), Library { source: source.into(), functions: vec![] })].into())
    };
    let fetch = |shard: &mut Shard| Pasted::from_reply(shard.submit(&Pasted::fetch())).unwrap();
    let restore = |shard: &mut Shard| {
        let (gate, loading) = (Gate::new(0, 1), GateState::Loading { restore: 1, file: 2 });
        let (cell, value) = Pasted::restored_cell(&libraries("saved"));
        assert_eq!(shard.submit(&gate.change(GateState::Unused, loading)), Reply::OK);
        assert_eq!(shard.submit(&gate.write(1, vec![(&cell, &value)])), Reply::OK);
        fetch(shard)
    };
    assert!(restore(&mut Shard::default()).was_never_stored());
    for stage in [Stage::Unmoved, Stage::Sealed, Stage::Copied, Stage::Moved] {
        let shard = &mut Shard::default();
        shard.submit(&Pasted::default().store(&libraries("undone")).unwrap());
        if stage > Stage::Unmoved {
            let advance = fetch(shard).advance_to(stage);
            shard.submit(&advance);
        }
        let expected = if stage < Stage::Copied { libraries("saved") } else { Default::default() };
        let found = restore(shard);
        assert_eq!((found.libraries, found.stage), (expected, stage));
    }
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

#[test]
fn time_goes_back_neither_from_the_backups_nor_from_the_shards() {
    for (in_shard_ms, in_backup_ms) in [(1_000, 61_000), (61_000, 1_000)] {
        let [mut shard, backup] = [in_shard_ms, in_backup_ms].map(|now_ms| {
            let mut shard = Shard { now_ms, ..Shard::default() };
            shard.eval("return redis.call('TIME')");
            shard
        });
        roll_back(&mut shard, &backup);
        shard.now_ms = 2_000;
        assert_eq!(shard.eval("return redis.call('TIME')[1]"), Reply::bulk("61"));
    }
}

#[test]
fn a_closed_tag_takes_only_blocks_with_its_pass_which_run_at_no_other_time() {
    let [ours, earlier] = [1, 2].map(|pass| ClosedTag::new(b"ada", 0, pass));
    let write = |key: &str, pass: Option<ClosedTag>| {
        let once = pass.map(|tag| Once::with_life(tag.token(7).into(), 1_000));
        Command::single(&common::op(&["DEL", key]), once.as_ref(), Default::default()).unwrap()
    };
    let commands = [
        write("{ada}:gold", None),
        write("{bob}:gold", None),
        write("{ada}:gold", Some(ours)),
        write("{ada}:gold", Some(earlier)),
        Scan::default().command(),
    ];
    let refused = |gate: GateState| commands.each_ref().map(|command| gate.turns_away(command));
    assert_eq!(refused(GateState::TagClosed(ours)), [true, false, false, true, true]);
    assert_eq!(refused(GateState::TagOpened { pass: 1 }), [false, false, true, true, false]);
}
