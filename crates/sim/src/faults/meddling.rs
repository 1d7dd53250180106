//! Holds back or drops single kinds of message while voters and leaders change.
//!
//! Some rules matter only if a client's view is stale, a record is late and a voter is replaced,
//! all within a round trip. The other faults are too few and too broad to bring that about.

use onetrip_protocol::ids::NodeId;

use super::{Fault, Faults, Plan};
use crate::world::{Cue, Filter, Host, Hosts, Kind, World};

const CUES: &[Cue] = &[Cue::VotersChanging, Cue::LeavingJoint, Cue::LeavingJoint, Cue::Handoff];

impl Faults {
    /// Replaces most other faults, which would keep the fast path from being taken at all.
    pub fn focus_on_failovers(&mut self) {
        self.random_faults = vec![(Fault::Backlog, 10), (Fault::Censor, 1), (Fault::MoveShards, 1)];
        self.ambush_faults = vec![(Fault::Crash, 8), (Fault::Isolate, 2), (Fault::CrashSeveral, 1)];
        (self.longest_gap_us, self.longest_outage_us) = (5_000_000, 600_000);
    }

    pub(super) fn begin_meddling(&mut self, start_us: u64) {
        self.focus_on_failovers();
        self.agenda.plan(start_us, Plan::Meddle);
    }

    pub(super) fn meddle(&mut self, world: &mut World) {
        let (now_us, victim) = (world.env.now_us, self.draw_victim(world));
        self.agenda.plan(now_us + self.dice.between(1_000..=600_000), Plan::Meddle);
        self.hold_back(world, victim);
        if self.dice.chance(0.25) {
            self.strike(world, Fault::MoveShards, victim);
        }
        if world.env.awaited.is_empty() && self.dice.chance(0.2) {
            world.env.awaited.push(self.dice.pick(CUES));
        }
    }

    fn hold_back(&mut self, world: &mut World, victim: NodeId) {
        use Kind::*;
        let one = |host| Hosts::from_iter([host]);
        let gateway = one(Host::Gateway(self.dice.below(world.gateways.len())));
        let node = one(Host::Node(self.dice.below(world.machines.len()) as NodeId));
        let (victim, some) = (one(Host::Node(victim)), self.some(world));
        let mut any = Kind::ALL.to_vec();
        any.retain(|&kind| kind != NodeHeartbeat && self.dice.chance(0.15));
        // No kinds at all would mean every kind.
        any.push(Recorded);
        let choices: [(&[Kind], Hosts, Hosts, u64); 9] = [
            (&[View], Hosts::ALL, gateway, 4_000_000),
            (&[Append, Heartbeat], Hosts::ALL, node, 2_500_000),
            (&[Append], victim, some, 900_000),
            (&[Record], Hosts::ALL, node, 3_000_000),
            (&[Recorded, Matched, Probed], some, gateway, 1_500_000),
            (&[Executed, ReadValue, Committed], victim, gateway, 1_500_000),
            (&[ListRecords, RecordIds, Vote], node, Hosts::ALL, 2_000_000),
            (&any, some, node, 1_000_000),
            (&any, node, some, 1_000_000),
        ];
        let (kinds, from, to, longest_us) = self.dice.pick(&choices);
        let end_us = world.env.now_us + self.dice.between(50_000..=longest_us);
        let holds = self.dice.chance(0.6);
        self.filter(world, Filter { holds, ..Filter::losing(kinds, from, to) }, end_us);
    }
}
