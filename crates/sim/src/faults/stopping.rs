//! Nodes that stop cleanly, often beside a lost minority, and later go back to the disk that the
//! stop left. Meanwhile their peers may restart, or change places with the lost ones.

use onetrip_protocol::ids::{NodeId, Regions};

use super::{Fault, Faults, Plan};
use crate::coverage::Stat;
use crate::world::World;

impl Faults {
    /// Adds this to the other faults, and makes those rarer, so that the nodes are often sure.
    pub fn begin_stopping(&mut self, start_us: u64) {
        self.longest_gap_us *= self.dice.pick(&[1, 4, 16]);
        self.agenda.plan(start_us, Plan::StopCleanly);
    }

    pub(super) fn plan_clean_stop(&mut self, world: &mut World) {
        let (victim, now_us) = (self.draw_victim(world), world.env.now_us);
        let stop_us = now_us + self.dice.between(0..=1_000_000);
        if self.dice.chance(0.7) {
            let away = self.minority_without(world, victim);
            let end_us = stop_us + self.dice.between(2_000_000..=9_000_000);
            self.cut_off_regions(world, away, end_us);
            self.away.extend(away.iter().map(|region| (region, end_us)));
        }
        self.agenda.plan(stop_us, Plan::Strike(Fault::AskToStop, victim));
        self.agenda.plan(now_us + self.dice.between(3_000_000..=15_000_000), Plan::StopCleanly);
    }

    /// Call with a node that has just exited.
    pub(super) fn copy_if_stopped(&mut self, world: &World, node: NodeId) {
        let machine = &world.machines[usize::from(node)];
        if machine.has_stopped_cleanly {
            self.stopped.insert(node, machine.disk.copy(None));
            let at_us = world.env.now_us + self.dice.between(0..=5_000_000);
            // Often just as the regions that have missed its last run come back.
            let back_us = self.away.values().copied().max().filter(|&it| it > world.env.now_us);
            self.agenda
                .plan(self.dice.pick(&[at_us, back_us.unwrap_or(at_us)]), Plan::PutBack(node));
        }
    }

    pub(super) fn put_back(&mut self, world: &mut World, node: NodeId) {
        let now_us = world.env.now_us;
        let mut copy = self.stopped[&node].copy(None);
        world.spare_note_if_needed(node, &mut copy);
        if !copy.is_copy_of(&world.machines[usize::from(node)].disk)
            || !self.disks.claim(world, node)
        {
            return;
        }
        world.env.note(format_args!("n{node} goes back to its clean stop, at {}", copy.lsn));
        world.env.coverage.count(Stat::StoppedDisksPutBack);
        match self.dice.chance(0.75) {
            true => world.roll_back_unseen(node, copy),
            false => world.replace_disk(node, Some(copy)),
        }
        let start_us = now_us + self.dice.spread(1_000..=500_000);
        self.agenda.plan(start_us, Plan::Start(node));
        if self.dice.chance(0.3) {
            let peer = self.dice.below(world.machines.len()) as NodeId;
            self.crash(world, peer);
        }
        if self.dice.chance(0.3) {
            self.agenda.plan(start_us + self.dice.between(0..=2_000_000), Plan::PutBack(node));
        }
        if self.dice.chance(0.6) {
            let at_us = start_us + self.dice.between(0..=1_500_000);
            self.agenda.plan(at_us, Plan::HideWitnesses(node));
        }
    }

    /// Cuts off regions that have seen the node run, so that its old copy would make a majority
    /// with those that were away.
    pub(super) fn hide_witnesses(&mut self, world: &mut World, node: NodeId) {
        let (own, regions) = (world.machines[usize::from(node)].region, world.env.setup.regions());
        let away = std::mem::take(&mut self.away);
        let present =
            Regions::all(regions).iter().filter(|it| *it != own && !away.contains_key(it));
        let end_us = world.env.now_us + self.dice.between(1_000_000..=4_000_000);
        self.cut_off_regions(world, present.take(regions / 2).collect(), end_us);
    }

    fn minority_without(&mut self, world: &World, node: NodeId) -> Regions {
        let (own, regions) = (world.machines[usize::from(node)].region, world.env.setup.regions());
        let others: Vec<_> = Regions::all(regions).iter().filter(|&it| it != own).collect();
        others.into_iter().cycle().skip(self.dice.below(regions)).take(regions / 2).collect()
    }
}
