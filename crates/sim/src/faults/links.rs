//! Cuts and stalls.

use onetrip_protocol::ids::{NodeId, Regions, ShardId};

use super::{Faults, Plan};
use crate::world::{Filter, Host, Hosts, Kind, World};

/// Each is a step of the protocol that the others must be right without.
const CENSORED: &[(&[Kind], u64)] = &[
    (&[Kind::Record], 6),
    (&[Kind::Execute], 4),
    (&[Kind::Record, Kind::Execute], 2),
    (&[Kind::Append], 4),
    (&[Kind::Append, Kind::Heartbeat], 3),
    (&[Kind::Appended], 2),
    (&[Kind::Vote, Kind::Voted], 2),
    (&[Kind::RecordIds], 3),
    (&[Kind::Records], 2),
    (&[Kind::Executed, Kind::ReadValue], 2),
    (&[Kind::Recorded], 2),
    (&[Kind::Matched, Kind::Committed], 2),
    (&[Kind::Probe, Kind::Read], 1),
    (&[Kind::View], 2),
    (&[Kind::Forward], 2),
    (&[Kind::Ended], 2),
    (&[Kind::LockNews, Kind::Release], 1),
    (&[Kind::Release], 1),
    (&[Kind::Peek, Kind::PeekCheck], 1),
    (&[Kind::Snapshot], 1),
    (&[Kind::NodeHeartbeat], 1),
];

impl Faults {
    /// Cuts a node off, from the other nodes alone or from clients too, in one direction or both.
    pub(super) fn isolate(&mut self, world: &mut World, victim: NodeId, end_us: u64) {
        let inside = Hosts::from_iter([Host::Node(victim)]);
        let nodes =
            (0..Host::MAX as NodeId).filter(|&node| node != victim).map(Host::Node).collect();
        let outside = self.dice.pick(&[nodes, inside.others()]);
        self.cut(world, inside, outside, end_us);
    }

    pub(super) fn strand(&mut self, world: &mut World, victim: NodeId) {
        let wake_us = world.env.now_us
            + world.env.setup.replica.election_timeout_us * self.dice.between(2..=4);
        let end_us = wake_us + self.dice.spread(100_000..=1_000_000);
        let (node, client) =
            (Host::Node(victim), Host::Gateway(self.dice.below(world.gateways.len())));
        let inside = Hosts::from_iter([node, client]);
        world.pause(victim);
        self.agenda.plan(wake_us, Plan::Resume(victim));
        // The client may go on reaching the witnesses, as long as it learns of no new leader.
        let kinds = self.dice.pick(&[&[][..], &[Kind::View]]);
        let from = inside.others();
        self.filter(world, Filter::losing(kinds, from, Hosts::from_iter([client])), end_us);
        self.filter(world, Filter::losing(&[], from, Hosts::from_iter([node])), end_us);
    }

    pub(super) fn freeze_client(&mut self, world: &mut World, end_us: u64) {
        let client = Hosts::from_iter([Host::Gateway(self.dice.below(world.gateways.len()))]);
        for (from, to) in [(client, Hosts::ALL), (Hosts::ALL, client)] {
            self.filter(world, Filter { holds: true, ..Filter::losing(&[], from, to) }, end_us);
        }
    }

    /// Splits the regions in two. Clients go with their region, or reach both sides.
    pub(super) fn partition(&mut self, world: &mut World, victim: NodeId, end_us: u64) {
        let some = Regions((self.dice.bits() & self.dice.bits()) as u8);
        let side = some.with(world.machines[usize::from(victim)].region);
        let with_clients = self.dice.chance(0.5);
        let hosts = |inside: bool| {
            let cut =
                world.hosts().filter(|&(host, _)| with_clients || matches!(host, Host::Node(_)));
            cut.filter(|&(_, region)| side.contains(region) == inside)
                .map(|(host, _)| host)
                .collect()
        };
        let (inside, outside) = (hosts(true), hosts(false));
        self.cut(world, inside, outside, end_us);
    }

    /// Cuts those regions off from the rest, with their clients, wholly and both ways.
    pub(super) fn cut_off_regions(&mut self, world: &mut World, regions: Regions, end_us: u64) {
        let inside: Hosts =
            world.hosts().filter(|&(_, it)| regions.contains(it)).map(|(host, _)| host).collect();
        world.env.note(format_args!("CUT {regions:?} until {end_us}"));
        for (from, to) in [(inside, inside.others()), (inside.others(), inside)] {
            self.agenda.plan(
                end_us,
                Plan::Lift(world.env.network.add_filter(Filter::losing(&[], from, to))),
            );
        }
    }

    pub(super) fn censor(&mut self, world: &mut World, victim: NodeId, end_us: u64) {
        let kinds = self.dice.weighted(CENSORED);
        let (victim, some, others) =
            ([Host::Node(victim)].into_iter().collect(), self.some(world), self.some(world));
        let (from, to) = self.dice.pick(&[
            (Hosts::ALL, victim),
            (victim, Hosts::ALL),
            (Hosts::ALL, some),
            (some, others),
        ]);
        let holds = self.dice.chance(0.4);
        self.filter(world, Filter { holds, ..Filter::losing(kinds, from, to) }, end_us);
    }

    /// Holds entries back from all followers, or from most.
    pub(super) fn stall_log(&mut self, world: &mut World, end_us: u64) {
        let spared =
            Hosts::from_iter([Host::Node(self.dice.below(world.machines.len()) as NodeId)]);
        let to = self.dice.pick(&[Hosts::ALL, Hosts::ALL, spared.others()]);
        let holds = self.dice.chance(0.5);
        self.filter(
            world,
            Filter { holds, ..Filter::losing(&[Kind::Append], Hosts::ALL, to) },
            end_us,
        );
    }

    pub(super) fn some(&mut self, world: &World) -> Hosts {
        world.hosts().map(|(host, _)| host).filter(|_| self.dice.chance(0.5)).collect()
    }

    fn cut(&mut self, world: &mut World, inside: Hosts, outside: Hosts, end_us: u64) {
        let holds = self.dice.chance(0.3);
        let (outwards, inwards) = ((inside, outside), (outside, inside));
        let directions: [&[_]; 4] =
            [&[outwards, inwards], &[outwards, inwards], &[outwards], &[inwards]];
        for &(from, to) in self.dice.pick(&directions) {
            self.filter(world, Filter { holds, ..Filter::losing(&[], from, to) }, end_us);
        }
    }

    pub(super) fn filter(&mut self, world: &mut World, mut filter: Filter, end_us: u64) {
        // Shards fare differently when they are on different nodes, which few nodes would not show.
        let shard = self.dice.below(world.env.setup.shards.into()) as ShardId;
        filter.only_shard = self.dice.chance(0.3).then_some(shard);
        world.env.note(format_args!("FILTER {filter:?} until {end_us}"));
        self.agenda.plan(end_us, Plan::Lift(world.env.network.add_filter(filter)));
    }
}
