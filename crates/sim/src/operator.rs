//! An operator who goes on at the first moment that the cluster says it is safe to.
//!
//! Random schedules seldom strike in the round trip between a change that looks finished and one
//! that is. Here the operator does one [`Job`] under load and watches a [`Signal`]. In the very
//! millisecond in which it is given, a minority of regions lose power and stay down. The others
//! must go on serving, and every answer is checked as in any schedule.

use onetrip_commands::Executor;
use onetrip_protocol::ids::{NodeId, Regions, ShardId};
use onetrip_protocol::node::MapChange;
use onetrip_protocol::replica::Status;

use crate::check::{Promise, Violation};
use crate::dice::Dice;
use crate::ending::endure_and_check;
use crate::faults::Faults;
use crate::lasting::{Lasting, Outage};
use crate::schedule::play;
use crate::setup::Setup;
use crate::workload::Workload;
use crate::world::World;

/// The first leaders have found their places by then.
const BEGIN_US: u64 = 5_000_000;
/// How long a node is away, or its disk hangs, before the operator looks.
const AWAY_US: u64 = 3_000_000;
const TIMEOUT_US: u64 = 60_000_000;
const LOOK_EVERY_US: u64 = 1_000;

/// What is done to one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Job {
    Restart,
    /// Its disk hangs, and is mended only after the operator has begun to watch.
    MendHungDisk,
    StartOnEmptyDisk,
    StartOnOldDisk,
    /// A new node takes some of its shards.
    AddNeighbour,
    /// A new node takes all its shards. It is destroyed as soon as the signal is given.
    Replace,
    /// The same, for a node that is destroyed first.
    ReplaceDead,
    /// The same as `Replace`, while the node of another region is being replaced too.
    ReplaceBesideAnother,
}

/// What tells the operator to go on, as judged for one shard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Signal {
    /// `onetrip status --wait` returns.
    Whole,
    /// `onetrip node remove` or `replace` says that the node may be stopped.
    Unneeded,
    /// The leader lists the voters that the map wants, and they run. That is too early, which shows
    /// that these runs can fail.
    VotersListed,
}

impl Signal {
    /// Whether every shard gives it, for a job on `node`.
    pub fn is_given(self, world: &World, node: NodeId) -> bool {
        (0..world.env.setup.shards).all(|shard| {
            world.leader(shard).is_some_and(|(_, leader)| match self {
                Signal::Whole => leader.is_whole && are_in_place(world, shard, &leader),
                Signal::Unneeded => {
                    leader.serving && leader.needed.iter().all(|id| id.node() != node)
                }
                Signal::VotersListed => leader.serving && are_in_place(world, shard, &leader),
            })
        })
    }
}

/// What `onetrip status` adds to the leader's word, from each node's own report.
fn are_in_place(world: &World, shard: ShardId, leader: &Status) -> bool {
    leader.voters.iter().all(|&id| {
        let machine = &world.machines[usize::from(id.node())];
        world.map.owners(shard).contains(&id.node())
            && machine.disk.replicas.get(&shard).is_some_and(|files| files.id == id)
            && machine.status(shard).is_some_and(|status| status.is_voter && !status.is_doubted)
    })
}

/// What `onetrip node replace` asks for. Every node hears of it at once.
pub fn replace(world: &mut World, node: NodeId) {
    let (old, name) = (format!("n{node}"), format!("n{}", world.machines.len()));
    assert!(world.change_map(&MapChange::Replace { old, address: name.clone(), name }));
    spread_map(world);
}

fn spread_map(world: &mut World) {
    (0..world.machines.len() as NodeId).for_each(|node| world.show_map(node));
}

/// One run. It is a pure function of these.
#[derive(Clone, Copy, Debug)]
pub struct Story {
    pub regions: usize,
    pub job: Job,
    pub node: NodeId,
    pub signal: Signal,
    /// These regions lose power once the signal is given.
    pub lost: Regions,
    pub seed: u64,
}

impl Story {
    pub fn run(self, executor: &mut Executor) -> Result<(), Violation> {
        let setup = Setup { shards: 2, players: 4, ..Setup::calm(self.regions) };
        let mut dice = Dice::new(self.seed);
        let mut workload = Workload::new(&setup, dice.fork(), BEGIN_US / 2);
        let mut no_faults = Faults::new(dice.fork(), u64::MAX / 2);
        let begin_us = BEGIN_US + dice.between(0..=1_000_000);
        let world = &mut World::new(&setup, dice, executor, false);
        let mut wait = |world: &mut World, for_us| {
            play(world, &mut workload, &mut no_faults, world.env.now_us + for_us)
        };
        wait(world, begin_us)?;
        self.do_job(world, &mut wait)?;

        let began_us = world.env.now_us;
        while !self.signal.is_given(world, self.node) {
            if world.env.now_us > began_us + TIMEOUT_US {
                return Err(Promise::Settles.broken("the signal is never given"));
            }
            if self.job == Job::MendHungDisk && world.env.now_us > began_us + AWAY_US {
                world.heal();
            }
            // A node that has set its old disk aside starts again.
            world.start(self.node);
            spread_map(world);
            wait(world, LOOK_EVERY_US)?;
        }
        let outage = self.strike(world);
        endure_and_check(world, &mut workload.recorder, outage)
    }

    fn do_job(
        self,
        world: &mut World,
        wait: &mut impl FnMut(&mut World, u64) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let node = self.node;
        match self.job {
            Job::Restart => world.crash(node),
            Job::MendHungDisk => Lasting::HungLog(node).begin(world),
            Job::StartOnEmptyDisk => world.replace_disk(node, None),
            Job::StartOnOldDisk => {
                let copy = world.machines[usize::from(node)].disk.copy(None);
                wait(world, AWAY_US)?;
                world.replace_disk(node, Some(copy));
            }
            Job::ReplaceDead => world.destroy(node),
            Job::AddNeighbour | Job::Replace | Job::ReplaceBesideAnother => {}
        }
        wait(world, AWAY_US)?;
        match self.job {
            Job::AddNeighbour => {
                let region = world.machines[usize::from(node)].region;
                let region = world.map.regions[usize::from(region)].clone();
                let name = format!("n{}", world.machines.len());
                assert!(world.change_map(&MapChange::Add { address: name.clone(), name, region }));
            }
            Job::Replace | Job::ReplaceDead => replace(world, node),
            Job::ReplaceBesideAnother => {
                replace(world, node);
                let later_us = world.env.dice.between(0..=AWAY_US);
                wait(world, later_us)?;
                replace(world, (node + 1) % self.regions as NodeId);
            }
            _ => {}
        }
        Ok(())
    }

    fn strike(self, world: &mut World) -> Outage {
        if matches!(self.job, Job::Replace | Job::ReplaceBesideAnother) {
            world.destroy(self.node);
        }
        let alive = world.machines.iter().filter(|machine| !machine.destroyed);
        let lost = alive.filter(|machine| self.lost.contains(machine.region));
        let lost: Vec<NodeId> = lost.map(|machine| machine.id).collect();
        lost.iter().for_each(|&node| world.cut_power(node));
        // A single region is no minority, so it comes back at once, with what it had saved.
        let faults = lost.into_iter().filter(|_| self.regions > 1).map(Lasting::Dead).collect();
        Outage { faults, healthy: Regions::all(self.regions) }
    }
}
