//! The nemesis: deals episodes from a shuffled deck, breaks the cluster as each one says, mends it,
//! and writes down when regions were silenced, the log stalled, and all was calm.
//!
//! It stays within what the promises assume. An episode makes at most a minority of regions forget,
//! and the next begins only once they have caught up.

pub mod disks;
mod episodes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::prelude::*;

pub use self::episodes::Episode;
use super::clients::World;
use super::health::{self, NodeStatus, Status};
use super::history::{Clock, RECOVERY, Span, Time, Timeline};
use crate::cluster::{Node, NodeState};
use crate::local::{Fault, Lab};
use crate::process;

/// Deals every episode once before any comes again.
pub struct Schedule {
    episodes: Vec<Episode>,
    left: Vec<Episode>,
    rng: StdRng,
    /// Nodes that have left the cluster for good.
    retired: BTreeSet<String>,
}

impl Schedule {
    /// The first episode of all is the one that no run may lack: it shows that the fast path is in
    /// use.
    pub fn new(episodes: Vec<Episode>, rng: StdRng) -> Schedule {
        Schedule {
            episodes,
            left: vec![Episode::StallThenKillLeaders],
            rng,
            retired: BTreeSet::new(),
        }
    }

    fn deal(&mut self) -> Episode {
        if self.left.is_empty() {
            self.left = self.episodes.clone();
            self.left.shuffle(&mut self.rng);
        }
        self.left.pop().expect("a deck is never empty")
    }

    pub fn members(&self, lab: &Lab) -> Result<Vec<Node>> {
        Ok(lab
            .cluster()?
            .nodes
            .into_iter()
            .filter(|node| !self.retired.contains(&node.name))
            .collect())
    }
}

/// A node ended although nothing was done to it.
#[derive(Debug, thiserror::Error)]
#[error("{} exited by itself; see {}", .0.name, .0.log.display())]
pub struct Crash(Box<Node>);

pub struct Nemesis<'a> {
    lab: &'a Lab,
    world: &'a World,
    clock: Clock,
    schedule: &'a mut Schedule,
    /// Reseeded for each episode, so that one episode's choices never shift the next one's.
    rng: StdRng,
    /// Those that vote.
    regions: Vec<String>,
    gateway_regions: Vec<String>,
    timeline: &'a mut Timeline,
    stalled_since: Option<Time>,
    /// Nodes whose disks were damaged. They may stop when they notice, and are then started again.
    damaged: BTreeSet<String>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        lab: &'a Lab,
        world: &'a World,
        schedule: &'a mut Schedule,
        timeline: &'a mut Timeline,
    ) -> Result<Self> {
        let (rng, topology) = (schedule.rng.clone(), lab.cluster()?.topology);
        let (clock, damaged) = (world.clock, BTreeSet::new());
        Ok(Nemesis {
            lab,
            world,
            clock,
            schedule,
            rng,
            regions: topology.voters_names(),
            gateway_regions: topology.gateways_only,
            timeline,
            stalled_since: None,
            damaged,
        })
    }

    /// Plays episodes until `until`, and leaves the cluster whole.
    pub fn run(&mut self, until: Time) -> Result<()> {
        while self.timeline.episodes.is_empty() || self.clock.now() < until {
            let episode = self.schedule.deal();
            self.rng = StdRng::from_rng(&mut self.schedule.rng);
            let from = self.clock.now();
            // Mostly short, but sometimes long enough to show a request that is stuck.
            let calm = if self.rng.random_bool(0.1) { 8000..9000 } else { 1500..3000 };
            self.wait(calm)?;
            self.timeline.calms.push(Span { from, until: self.clock.now() });
            self.note(format!("episode {episode:?}"));
            self.timeline.episodes.push(format!("{episode:?}"));
            episode.play(self)?;
            self.mend()?;
            self.wait_until("every shard serves and is whole", Status::is_whole)?;
        }
        Ok(())
    }

    fn note(&mut self, event: String) {
        self.timeline.events.push((self.clock.now(), event));
    }

    fn apply(&mut self, fault: Fault) -> Result<()> {
        self.note(format!("{fault:?}"));
        if let (Fault::Heal, Some(from)) = (&fault, self.stalled_since) {
            self.timeline.stalls.push(Span { from, until: self.clock.now() });
            self.stalled_since = None;
        }
        let stalls = fault == Fault::StallLog;
        self.lab.fault(fault)?;
        if stalls {
            self.stalled_since.get_or_insert(self.clock.now());
        }
        Ok(())
    }

    fn wait(&mut self, ms: Range<u64>) -> Result<()> {
        std::thread::sleep(Duration::from_millis(self.rng.random_range(ms)));
        ensure!(!process::interrupted(), "interrupted");
        self.look_after_nodes()
    }

    /// Waits while `regions` can reach no majority.
    fn wait_in_silence(&mut self, regions: Vec<String>, ms: Range<u64>) -> Result<()> {
        let from = self.clock.now();
        self.wait(ms)?;
        self.timeline.silences.push((regions, Span { from, until: self.clock.now() }));
        Ok(())
    }

    /// Leaves the faults in force until the cluster should have adapted, and then for long enough
    /// to judge that.
    fn endure(&mut self, healthy: Vec<String>) -> Result<()> {
        let from = self.clock.now() + RECOVERY;
        self.wait(RECOVERY / 1000 + 4000..RECOVERY / 1000 + 7000)?;
        self.timeline.outages.push((healthy, Span { from, until: self.clock.now() }));
        Ok(())
    }

    pub fn wait_until(&mut self, what: &str, is: impl Fn(&Status) -> bool) -> Result<()> {
        health::wait_until(self.lab, what, is, || {
            self.look_after_nodes()?;
            self.overrule_waits_for_the_dead()
        })?;
        self.note(what.into());
        Ok(())
    }

    /// A node that has restarted may wait for a peer that never comes back, if no majority of the
    /// other regions takes part without that peer. That is the one wait that PROMISES.md allows,
    /// and only the operator can end it.
    fn overrule_waits_for_the_dead(&mut self) -> Result<()> {
        if self.schedule.retired.is_empty() {
            return Ok(());
        }
        let Ok(status) = Status::of(self.lab) else { return Ok(()) };
        let is_dead = |node: &&NodeStatus| self.schedule.retired.contains(&node.name);
        let voters = || status.nodes.iter().filter(|node| self.regions.contains(&node.region));
        let waits_for_the_dead = |node: &&NodeStatus| {
            let others = || voters().filter(|other| other.region != node.region);
            let unsure = others()
                .filter(|other| {
                    other.waiting_for.is_some()
                        || !["running", "slow", "stalled"].contains(&&*other.state)
                })
                .map(|other| &other.region);
            (node.state == "starting" || node.waiting_for.is_some() && !status.serving)
                && others().any(|other| is_dead(&other))
                && others().all(|other| other.up || is_dead(&other))
                && unsure.collect::<BTreeSet<_>>().len() >= self.minority()
        };
        let dead = Vec::from_iter(voters().filter(|node| is_dead(node) && !node.up));
        for node in Vec::from_iter(voters().filter(waits_for_the_dead)) {
            let lost = dead.iter().flat_map(|other| ["--lost", &other.name]);
            let command = Vec::from_iter(["trust-disks", &node.name].into_iter().chain(lost));
            self.note(format!("onetrip {}", command.join(" ")));
            self.lab.onetrip(&node.name, &command)?;
        }
        Ok(())
    }

    /// Fails if a node has crashed.
    pub fn look_after_nodes(&mut self) -> Result<()> {
        for node in self.members_that_are(NodeState::Exited)? {
            if !self.damaged.contains(&node.name) {
                bail!(Crash(node.into()));
            }
            // It may stop again before it listens. If it never stays up, the cluster never becomes
            // whole.
            _ = self.apply(Fault::start([node.name]));
        }
        Ok(())
    }

    /// Ends every fault.
    fn mend(&mut self) -> Result<()> {
        self.apply(Fault::Heal)?;
        let paused = names(&self.members_that_are(NodeState::Paused)?);
        if !paused.is_empty() {
            self.apply(Fault::resume(paused))?;
        }
        let stopped = names(&self.members_that_are(NodeState::Stopped)?);
        if !stopped.is_empty() {
            let started = self.apply(Fault::start(stopped));
            self.look_after_nodes()?;
            if self.damaged.is_empty() {
                started?;
            }
        }
        Ok(())
    }

    fn members_that_are(&self, state: NodeState) -> Result<Vec<Node>> {
        Ok(self
            .schedule
            .members(self.lab)?
            .into_iter()
            .filter(|node| node.state == state)
            .collect())
    }

    /// The running nodes of these regions.
    fn nodes_in(&self, regions: &[String]) -> Result<Vec<Node>> {
        let running = self.members_that_are(NodeState::Running)?;
        Ok(running.into_iter().filter(|node| regions.contains(&node.region)).collect())
    }

    fn everywhere(&self) -> Vec<String> {
        [&self.regions[..], &self.gateway_regions].concat()
    }

    /// How many voting regions the cluster can do without.
    fn minority(&self) -> usize {
        self.regions.len() / 2
    }

    /// `count` voting regions at random, or those that lead most.
    fn pick_regions(&mut self, count: usize, leading: bool) -> Result<Vec<String>> {
        let mut regions = self.regions.clone();
        regions.shuffle(&mut self.rng);
        if leading {
            let status = Status::of(self.lab)?;
            let leaders = status.leaders();
            regions.sort_by_key(|region| {
                leaders.iter().position(|it| it.region == *region).unwrap_or(usize::MAX)
            });
        }
        regions.truncate(count);
        Ok(regions)
    }

    /// From one region to a whole minority, and as often as not the leaders'. Regions with only
    /// gateways may come on top, since they count for nothing.
    fn pick_minority(&mut self) -> Result<Vec<String>> {
        let (count, leading) = (self.rng.random_range(1..=self.minority()), self.rng.random());
        let mut regions = self.pick_regions(count, leading)?;
        regions.extend(self.gateway_regions.iter().filter(|_| self.rng.random_bool(0.4)).cloned());
        Ok(regions)
    }

    fn pick_node(&mut self, leading: bool) -> Result<Node> {
        let region = match self.gateway_regions.choose(&mut self.rng) {
            Some(region) if !leading && self.rng.random() => vec![region.clone()],
            _ => self.pick_regions(1, leading)?,
        };
        let nodes = self.nodes_in(&region)?;
        Ok(nodes.choose(&mut self.rng).expect("episodes begin with every node running").clone())
    }
}

fn names(nodes: &[Node]) -> Vec<String> {
    nodes.iter().map(|node| node.name.clone()).collect()
}
