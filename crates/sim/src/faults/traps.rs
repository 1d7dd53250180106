//! Two runs of faults that chance alone puts together in one schedule of a thousand.

use onetrip_protocol::ids::{NodeId, ShardId};

use super::{Faults, Plan};
use crate::world::{Cue, Filter, Hosts, Kind, World};

const STALL_US: u64 = 1_000_000;

impl Faults {
    /// Nothing happens until a decision is staged, which most schedules never see.
    pub fn begin_losing_locks(&mut self, start_us: u64) {
        self.agenda.plan(start_us, Plan::Ambush(Cue::Staged));
    }

    /// Keeps new locks in their leaders' logs alone, and waits for a decision that is staged in the
    /// one shard that is spared.
    pub(super) fn stall_locks(&mut self, world: &mut World) {
        let (shards, now_us) = (world.env.setup.shards, world.env.now_us);
        let spared = self.dice.below(shards.into()) as ShardId;
        self.stalled_shards = (0..shards).filter(|&shard| shard != spared).collect();
        self.stall_shards(world, now_us + STALL_US);
        self.agenda.plan(now_us + STALL_US * 3 / 2, Plan::StallLocks);
        if !world.env.awaited.contains(&Cue::Staged) {
            self.agenda.plan(now_us + STALL_US / 20, Plan::Ambush(Cue::Staged));
        }
    }

    fn stall_shards(&mut self, world: &mut World, end_us: u64) {
        for &shard in &self.stalled_shards {
            let stall = Filter::losing(&[Kind::Append], Hosts::ALL, Hosts::ALL);
            let stall = world.env.network.add_filter(Filter { only_shard: Some(shard), ..stall });
            self.agenda.plan(end_us, Plan::Lift(stall));
        }
    }

    /// The first one sets the trap. After a later one, the clients end that could notice a loss,
    /// and the decision has the time to commit.
    pub(super) fn handle_staged_decision(&mut self, world: &mut World) {
        if self.stalled_shards.is_empty() {
            return self.stall_locks(world);
        }
        (0..world.gateways.len()).for_each(|gateway| world.restart_gateway(gateway));
        let committed_us = world.env.now_us + STALL_US / 4;
        self.stall_shards(world, committed_us + 1);
        self.agenda.plan(committed_us, Plan::LoseLocks);
    }

    pub(super) fn lose_locks(&mut self, world: &mut World) {
        for shard in self.stalled_shards.clone() {
            if let Some((leader, _)) = world.leader(shard) {
                self.kill(world, leader, world.env.now_us + 2 * STALL_US);
            }
        }
    }

    pub fn begin_long_recovery(&mut self, start_us: u64) {
        self.agenda.plan(start_us, Plan::ProlongRecovery);
    }

    /// A leader crashes, and is back while its successor still waits for the witnesses' lists.
    pub(super) fn prolong_recovery(&mut self, world: &mut World) {
        let timeout_us = world.env.setup.replica.election_timeout_us;
        let after = |timeouts: u64| world.env.now_us + timeouts * timeout_us;
        let (back_us, end_us) = (after(3), after(8));
        self.kill(world, world.leader(0).map_or(0, |(node, _)| node), back_us);
        self.filter(world, Filter::losing(&[Kind::RecordIds], Hosts::ALL, Hosts::ALL), end_us);
    }

    fn kill(&mut self, world: &mut World, node: NodeId, back_us: u64) {
        world.crash(node);
        world.hang_up(node);
        self.agenda.plan(back_us, Plan::Start(node));
    }
}
