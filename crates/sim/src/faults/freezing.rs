//! Freezes one machine again and again, with both its clocks stopped.

use onetrip_protocol::ids::NodeId;

use super::{Faults, Plan};
use crate::world::{Filter, Host, Hosts, World};

impl Faults {
    pub fn begin_freezing(&mut self, start_us: u64, victim: NodeId) {
        self.agenda.plan(start_us + self.dice.between(0..=2_000_000), Plan::Freeze(victim));
    }

    /// It wakes to hear its own region before the others, which would tell it what it has missed.
    pub(super) fn freeze(&mut self, world: &mut World, victim: NodeId) {
        let wake_us = world.env.now_us + self.dice.between(300_000..=2_500_000);
        world.env.note(format_args!("FREEZE n{victim} until {wake_us}"));
        world.freeze(Host::Node(victim));
        self.agenda.plan(wake_us, Plan::Resume(victim));
        let region = world.machines[usize::from(victim)].region;
        let abroad = world.hosts().filter(|&(_, it)| it != region).map(|(host, _)| host).collect();
        // Its gateways run on here, but must not hear what only a running machine could.
        let gateways =
            (0..world.gateways.len()).filter(|&it| world.env.setup.node_of(it) == Some(victim));
        let unheard =
            Filter::losing(&[], Hosts::clone(&abroad), gateways.map(Host::Gateway).collect());
        self.filter(world, unheard, wake_us);
        let deafness = Filter::losing(&[], abroad, Hosts::from_iter([Host::Node(victim)]));
        let end_us = wake_us + self.dice.spread(1_000..=1_000_000);
        self.filter(world, deafness, end_us);
        self.begin_freezing(end_us + 3_000_000, victim);
    }
}
