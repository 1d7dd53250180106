//! Cells of a backup that mean something else in the shard that they are restored into.

mod common;

use common::Shard;
use onetrip_commands::restore::{Gate, GateState};
use onetrip_commands::{GARBAGE_INDEX, Reply};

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
