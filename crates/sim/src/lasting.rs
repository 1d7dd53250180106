//! Faults in a minority that do not heal. The other regions must go on working while they last.

use onetrip_protocol::ids::{NodeId, Region, Regions, ShardId, majority};

use crate::coverage::Stat;
use crate::dice::Dice;
use crate::world::{Filter, Hosts, Slowness, World};

/// From this long after such a fault began, every healthy region must be served.
pub const RECOVERY_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lasting {
    Dead(NodeId),
    /// It crashes and starts again, and must catch up in spite of the other faults.
    Restarted(NodeId),
    Paused(NodeId),
    HungLog(NodeId),
    HungStore(NodeId),
    Slow(NodeId, Slowness),
    /// Nothing that the first region sends reaches the second, from its nodes or from its clients.
    CutOneWay(Region, Region),
    CutLink(Region, Region),
}

impl Lasting {
    pub fn begin(self, world: &mut World) {
        world.env.note(format_args!("LASTING {self:?}"));
        match self {
            Lasting::Dead(node) => {
                world.crash(node);
                world.machines[usize::from(node)].destroyed = true;
            }
            Lasting::Restarted(node) => {
                world.env.coverage.count(Stat::RestartsInOutages);
                world.crash(node);
            }
            Lasting::Paused(node) => world.pause(node),
            Lasting::HungLog(node) => {
                world.machines[usize::from(node)].log_stalled_until_us = u64::MAX
            }
            Lasting::HungStore(node) => {
                world.machines[usize::from(node)].store_stalled_until_us = u64::MAX
            }
            Lasting::Slow(node, slowness) => world.slow_down(node, slowness),
            Lasting::CutOneWay(from, to) => {
                let hosts = |region| {
                    world.hosts().filter(|it| it.1 == region).map(|it| it.0).collect::<Hosts>()
                };
                let filter = Filter::losing(&[], hosts(from), hosts(to));
                world.env.network.add_filter(filter);
            }
            Lasting::CutLink(a, b) => {
                Lasting::CutOneWay(a, b).begin(world);
                Lasting::CutOneWay(b, a).begin(world);
            }
        }
    }

    /// The node that it stops from working.
    pub fn node(self) -> Option<NodeId> {
        match self {
            Lasting::Dead(node)
            | Lasting::Paused(node)
            | Lasting::HungLog(node)
            | Lasting::HungStore(node) => Some(node),
            Lasting::Restarted(_)
            | Lasting::Slow(..)
            | Lasting::CutOneWay(..)
            | Lasting::CutLink(..) => None,
        }
    }
}

/// Some lasting faults, and what is owed in spite of them.
pub struct Outage {
    pub faults: Vec<Lasting>,
    /// The regions that reach a majority of working voters, and so must be served.
    pub healthy: Regions,
}

impl Outage {
    /// Strikes a minority of regions, often the leader's. At most one of them loses links.
    pub fn draw(world: &World, dice: &mut Dice) -> Outage {
        let regions = world.env.setup.regions();
        let shard = dice.below(world.env.setup.shards.into()) as ShardId;
        let owners = world.map.owners(shard);
        let leader = world.leader(shard).filter(|_| dice.chance(0.6));
        let first = leader.map_or_else(|| dice.pick(owners), |(node, _)| node);
        let region_of = |node: NodeId| world.machines[usize::from(node)].region;
        let others = (1..regions / 2).map(|_| dice.pick(owners));
        let victims: Regions = others.chain([first]).map(region_of).collect();

        let (mut faults, mut healthy) = (Vec::new(), Regions::all(regions));
        let cut = dice.chance(0.5).then(|| region_of(first));
        for region in victims.iter().filter(|&region| Some(region) != cut) {
            let kinds = [Lasting::Dead, Lasting::Paused, Lasting::HungLog, Lasting::HungStore];
            let node = owners[usize::from(region)];
            let slow = Lasting::Slow(node, Slowness::random(dice));
            faults.push(if dice.chance(0.2) { slow } else { dice.pick(&kinds)(node) });
        }
        if let Some(region) = cut {
            let working: Vec<Region> = healthy.without(victims).iter().collect();
            let lost: Regions =
                (0..dice.pick(&[1, 1, 2, regions])).map(|_| dice.pick(&working)).collect();
            for far in lost.iter() {
                let both = Lasting::CutLink(region, far);
                faults.push(dice.pick(&[
                    both,
                    both,
                    Lasting::CutOneWay(region, far),
                    Lasting::CutOneWay(far, region),
                ]));
            }
            if 1 + working.len() - lost.len() < majority(regions) {
                healthy = healthy.without(Regions::NONE.with(region));
            }
        }
        Outage { faults, healthy }
    }

    /// Cuts links anywhere, so that there may be no place for a leader that everyone reaches.
    pub fn draw_cut_links(world: &World, dice: &mut Dice) -> Outage {
        let all = Regions::all(world.env.setup.regions());
        let pairs = all.iter().flat_map(|a| (0..a).map(move |b| (a, b)));
        let cut: Vec<_> = pairs.filter(|_| dice.chance(0.35)).collect();
        let reaches_majority = |&region: &Region| {
            let lost = cut.iter().filter(|&&(a, b)| a == region || b == region).count();
            all.len() - lost >= majority(all.len())
        };
        let healthy = all.iter().filter(reaches_majority).collect();
        let fault = |&(a, b): &(Region, Region)| {
            let both = Lasting::CutLink(a, b);
            dice.pick(&[both, both, Lasting::CutOneWay(a, b), Lasting::CutOneWay(b, a)])
        };
        match healthy == Regions::NONE {
            true => Outage { faults: Vec::new(), healthy: all },
            false => Outage { faults: cut.iter().map(fault).collect(), healthy },
        }
    }

    /// The same outage, except that its first node restarts beside the other faults. A restart on
    /// top of them all could leave no sure majority, and then nothing is owed.
    pub fn with_restart(&self) -> Option<Outage> {
        let node = self.faults.first()?.node().filter(|_| self.faults.len() > 1)?;
        let mut faults = self.faults.clone();
        faults[0] = Lasting::Restarted(node);
        Some(Outage { faults, healthy: self.healthy })
    }

    /// Why the shard is not arranged as these faults call for, if it is not.
    pub fn misplaced(&self, world: &World, shard: ShardId) -> Option<String> {
        let is_faulty = |node| self.faults.iter().any(|fault| fault.node() == Some(node));
        let leaders = world.machines.iter().filter(|machine| !is_faulty(machine.id));
        let views =
            leaders.filter_map(|machine| machine.process.as_ref()?.worker.replica(shard)?.view());
        let Some(view) = views.max_by_key(|view| view.version) else {
            return Some("no working node leads it".into());
        };
        for fault in &self.faults {
            if let Lasting::Restarted(node) = *fault
                && view.voters.iter().any(|voter| voter.node() == node)
                && world.machines[usize::from(node)].status(shard).is_none_or(|it| it.is_doubted)
            {
                return Some(format!("n{node} has not been let back in"));
            }
        }
        let is_cut = |a, b| {
            let cuts = [
                Lasting::CutOneWay(a, b),
                Lasting::CutOneWay(b, a),
                Lasting::CutLink(a, b),
                Lasting::CutLink(b, a),
            ];
            cuts.iter().any(|cut| self.faults.contains(cut))
        };
        // With links down at several regions, the leader may not reach a home's best witnesses.
        let regions = Regions::all(world.env.setup.regions());
        let others = |a| regions.iter().filter(move |&b| b != a);
        let has_all_cuts = |end| others(end).all(|a| others(end).all(|b| !is_cut(a, b)));
        if !regions.iter().any(has_all_cuts) {
            return None;
        }
        self.healthy.iter().find_map(|home| {
            let is_useless = |&witness: &Region| {
                is_cut(home, witness) || is_faulty(view.voters[usize::from(witness)].node())
            };
            let witness = view.witnesses[usize::from(home)].iter().find(is_useless)?;
            Some(format!("region {witness} is still a witness for region {home}"))
        })
    }

    pub fn end(self, world: &mut World) {
        for node in self.faults.iter().filter_map(|fault| fault.node()) {
            world.machines[usize::from(node)].destroyed = false;
        }
        world.heal();
    }
}
