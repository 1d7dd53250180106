//! Disks that are lost or put back from a backup, and shards that change nodes.

use onetrip_protocol::ids::{NodeId, Regions};
use onetrip_protocol::node::{DiskId, MapChange, MemberState};

use super::{Fault, Faults, Plan};
use crate::coverage::Stat;
use crate::world::{Disk, World};

/// Beyond the founders.
const MAX_ADDED_NODES: usize = 2;

#[derive(Default)]
pub struct Disks {
    /// The regions that may have a voter whose disk is gone. The promises hold while they are a minority.
    forgetful: Regions,
    backups: Vec<(NodeId, DiskId, Disk)>,
}

impl Disks {
    /// True, and noted, if the cluster can afford to lose that node's disk.
    fn claim(&mut self, world: &World, node: NodeId) -> bool {
        self.forgetful = forgetful_regions(world).unwrap_or(self.forgetful);
        let forgetful = self.forgetful.with(world.machines[usize::from(node)].region);
        let affordable = forgetful.len() <= world.env.setup.regions() / 2;
        self.forgetful = if affordable { forgetful } else { self.forgetful };
        affordable
    }
}

/// Known only while every shard has a leader with no change of voters under way.
fn forgetful_regions(world: &World) -> Option<Regions> {
    let mut regions: Regions =
        world.machines.iter().filter(|node| node.rolled_back).map(|node| node.region).collect();
    for shard in 0..world.env.setup.shards {
        let (_, status) = world.leader(shard).filter(|(_, status)| status.settled)?;
        for voter in status.voters {
            if world.machines[usize::from(voter.node())]
                .disk
                .replicas
                .get(&shard)
                .is_none_or(|files| files.id != voter)
            {
                regions = regions.with(voter.region());
            }
        }
    }
    Some(regions)
}

impl Faults {
    /// The node comes back empty, or never, and then another takes its place. False if the cluster can't afford it.
    pub(super) fn wipe(&mut self, world: &mut World, victim: NodeId, end_us: u64) -> bool {
        if !self.disks.claim(world, victim) {
            return false;
        }
        world.replace_disk(victim, None);
        if self.dice.chance(0.2) && self.replace(world, victim) {
            world.machines[usize::from(victim)].destroyed = true;
        }
        self.agenda.plan(end_us, Plan::Start(victim));
        true
    }

    /// Puts a backup back, or takes one and tries again later. A backup so new that not all peers have
    /// heard of anything later lies in the window that cannot be detected, and is not used.
    pub(super) fn roll_back(&mut self, world: &mut World, victim: NodeId, end_us: u64) {
        let machine = &world.machines[usize::from(victim)];
        let is_detectable = |(node, id, backup): &(NodeId, DiskId, Disk)| {
            let mut peers = world.machines.iter().filter(|peer| peer.region != machine.region);
            let knows_better = |&(disk, stamp): &(DiskId, u64)| disk == *id && stamp > backup.stamp;
            *node == victim
                && !machine.destroyed
                && peers.all(|peer| peer.disk.heard.get(node).is_some_and(knows_better))
        };
        if let Some(position) = self.disks.backups.iter().position(is_detectable) {
            if self.disks.claim(world, victim) {
                let (.., backup) = self.disks.backups.swap_remove(position);
                world.replace_disk(victim, Some(backup));
                self.agenda.plan(end_us, Plan::Start(victim));
            }
        } else if let Some(process) = &machine.process {
            self.disks.backups.push((
                victim,
                process.node.boot().disk,
                machine.disk.copy(Some(&mut self.dice)),
            ));
            let later_us = world.env.now_us + self.dice.between(300_000..=1_500_000);
            self.agenda.plan(later_us, Plan::Strike(Fault::RollBack, victim));
        }
    }

    pub(super) fn move_shards(&mut self, world: &mut World, victim: NodeId) {
        let (name, region) = (format!("n{victim}"), world.machines[usize::from(victim)].region.to_string());
        match (self.dice.below(4), self.successor(world, victim)) {
            (0, _) => self.change_map(world, MapChange::Drain { name }),
            (1, Some(name)) => self.change_map(world, MapChange::Add { address: name.clone(), name, region }),
            _ => self.replace(world, victim),
        };
    }

    fn replace(&mut self, world: &mut World, old: NodeId) -> bool {
        self.successor(world, old).is_some_and(|name| {
            self.change_map(world, MapChange::Replace { old: format!("n{old}"), address: name.clone(), name })
        })
    }

    /// A node of that one's region that was drained earlier, or else a new one.
    fn successor(&mut self, world: &World, old: NodeId) -> Option<String> {
        let nodes = &world.map.nodes;
        let drained = nodes.iter().find(|node| {
            node.state == MemberState::Draining
                && node.region == nodes[usize::from(old)].region
                && node.id != old
                && !world.machines[usize::from(node.id)].destroyed
        });
        let has_room = nodes.len() < world.env.setup.founders.len() + MAX_ADDED_NODES;
        drained.map(|node| node.name.clone()).or_else(|| has_room.then(|| format!("n{}", nodes.len())))
    }

    pub(super) fn change_map(&mut self, world: &mut World, change: MapChange) -> bool {
        let changed = world.change_map(&change);
        if changed {
            world.env.note(format_args!("MAP {change:?}"));
            world.env.coverage.count(Stat::MapChanges);
            self.agenda.plan(world.env.now_us, Plan::ShowMap);
        }
        changed
    }
}
