//! Replaces all bootstrap nodes but one, and then wipes that one, so that its config names nobody
//! who lives.
//!
//! Random moves and wipes would take far longer than a schedule to get there.

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{MapChange, MemberState};

use super::{Faults, Plan};
use crate::coverage::Stat;
use crate::operator::Signal;
use crate::world::{Host, World};

const STEP_US: u64 = 200_000;

impl Faults {
    pub fn begin_turnover(&mut self, start_us: u64, bootstrap_nodes: usize) {
        self.agenda
            .plan(start_us, Plan::TurnOver { last: self.dice.below(bootstrap_nodes) as NodeId });
    }

    pub(super) fn turn_over(&mut self, world: &mut World, last: NodeId) {
        let others =
            || (0..world.env.setup.bootstrap_nodes.len() as NodeId).filter(|&node| node != last);
        let remaining: Vec<_> = others()
            .filter(|&node| world.map.nodes[usize::from(node)].state != MemberState::Removed)
            .collect();
        let next_us = world.env.now_us + STEP_US;
        if remaining.is_empty() && self.wipe(world, last, next_us) {
            return world.env.coverage.count(Stat::LastBootstrapNodesWiped);
        }
        for node in remaining {
            let old = format!("n{node}");
            if world.map.nodes[usize::from(node)].state == MemberState::Active {
                let Some(name) = transferee(world, node) else { return };
                self.change_map(world, MapChange::Replace { old, address: name.clone(), name });
            } else if Signal::Unneeded.is_given(world, node)
                && self.change_map(world, MapChange::Remove { name: old })
            {
                world.destroy(node);
            }
        }
        self.agenda.plan(next_us, Plan::TurnOver { last });
    }
}

/// A node of that region that was added, since other faults may have moved the shards back, or else
/// a new one.
fn transferee(world: &World, bootstrap_node: NodeId) -> Option<String> {
    let (machines, region) = (&world.machines, world.machines[usize::from(bootstrap_node)].region);
    let mut added = world.env.setup.bootstrap_nodes.len()..machines.len();
    let id = added
        .find(|&id| machines[id].region == region && !machines[id].destroyed)
        .unwrap_or(machines.len());
    (id < Host::MAX).then(|| format!("n{id}"))
}
