//! The stories that the nemesis tells. Each begins with a whole cluster, and may leave it broken.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;

use super::{Nemesis, disks, names};
use crate::check::health::{self, Status, Verdict};
use crate::cluster::{Node, NodeState};
use crate::local::{Fault, Slowness};
use crate::process::wait_for;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Episode {
    KillOne,
    KillLeaders,
    KillMinority,
    KillMajority,
    KillAll,
    Terminate,
    Pause,
    CutMinority,
    CutOneWay,
    CutLink,
    HangDisk,
    LoseMinority,
    Slow,
    StrikeOwner,
    Stall,
    StallThenKillLeaders,
    StallThenKillTwoLeadersInTurn,
    StallThenCutLeaders,
    StallThenKillAll,
    Storm,
    Wipe,
    StallThenWipe,
    RollBack,
    RollBackUnseen,
    Corrupt,
    Resize,
    Replace,
}

impl Episode {
    pub(super) fn play(self, nemesis: &mut Nemesis) -> Result<()> {
        let everywhere = nemesis.everywhere();
        match self {
            Episode::KillOne => {
                let node = nemesis.pick_node(false)?;
                nemesis.apply(Fault::kill([node.name]))?;
                nemesis.wait(0..4000)
            }
            Episode::KillLeaders => nemesis.kill_leaders(1).and_then(|()| nemesis.wait(0..5000)),
            Episode::KillMinority => {
                let leading = nemesis.rng.random();
                let regions = nemesis.pick_regions(nemesis.minority(), leading)?;
                nemesis.kill(&regions)?;
                nemesis.wait(3000..6000)
            }
            Episode::KillMajority => {
                let regions = nemesis.pick_regions(nemesis.minority() + 1, false)?;
                nemesis.kill(&regions)?;
                nemesis.wait_in_silence(everywhere, 1000..4000)
            }
            Episode::KillAll => nemesis.kill(&everywhere),
            Episode::Terminate => {
                let node = nemesis.pick_node(true)?;
                nemesis.apply(Fault::term([node.name]))?;
                nemesis.wait(0..2000)
            }
            Episode::Pause => {
                let regions = nemesis.pick_minority()?;
                nemesis.apply(Fault::pause(names(&nemesis.nodes_in(&regions)?)))?;
                nemesis.wait(300..7000)
            }
            Episode::CutMinority => {
                let regions = nemesis.pick_minority()?;
                nemesis.apply(Fault::cut(&regions, false))?;
                // The longer cuts outlast the gateways' patience, so that they say UNKNOWN.
                let ms = if nemesis.rng.random_bool(0.3) { 11_000..13_000 } else { 1000..6000 };
                nemesis.wait_in_silence(regions, ms)
            }
            Episode::CutOneWay => {
                let minority = nemesis.pick_minority()?;
                let majority =
                    everywhere.into_iter().filter(|region| !minority.contains(region)).collect();
                let mute = if nemesis.rng.random() { minority.clone() } else { majority };
                nemesis.apply(Fault::cut(mute, true))?;
                nemesis.wait_in_silence(minority, 2000..6000)
            }
            Episode::CutLink => {
                let leading = nemesis.rng.random_bool(0.8);
                let near = nemesis.pick_regions(1, leading)?.remove(0);
                let far = everywhere.iter().filter(|&far| *far != near).choose(&mut nemesis.rng);
                nemesis
                    .apply(Fault::cut_link(&near, far.expect("there are three regions or more")))?;
                nemesis.endure(everywhere)
            }
            Episode::HangDisk => {
                let leading = nemesis.rng.random_bool(0.7);
                let node = nemesis.pick_node(leading)?;
                nemesis.apply(Fault::hang_disk([&node.name]))?;
                nemesis.endure(everywhere)?;
                // Followers' acknowledgements would hide such a leader until its log's tail was
                // full.
                let is_relieved = |status: &Status| {
                    status.serving && status.leaders().iter().all(|it| it.name != node.name)
                };
                let relieved = wait_for(Duration::from_secs(1), || {
                    Ok(Status::of(nemesis.lab).ok().filter(is_relieved))
                })?;
                ensure!(
                    relieved.is_some(),
                    "other nodes do not lead every shard, though the disk of {} hangs",
                    node.name
                );
                Ok(())
            }
            Episode::Slow => {
                let leading = nemesis.rng.random_bool(0.7);
                let (node, none) = (nemesis.pick_node(leading)?, Slowness::default());
                let kinds = [
                    Slowness { cores: 60, ..none },
                    Slowness { fsync: 80, ..none },
                    Slowness { link: 80, ..none },
                ];
                let slowness = kinds[nemesis.rng.random_range(0..kinds.len())];
                nemesis.apply(Fault::Slow { nodes: vec![node.name], slowness })?;
                nemesis.endure(everywhere)
            }
            Episode::LoseMinority => {
                let regions = nemesis.pick_minority()?;
                nemesis.kill(&regions)?;
                nemesis.endure(
                    everywhere.into_iter().filter(|region| !regions.contains(region)).collect(),
                )
            }
            Episode::StrikeOwner => nemesis.strike_owner(),
            Episode::Stall => nemesis.stall().and_then(|()| nemesis.wait(0..5000)),
            Episode::StallThenKillLeaders => {
                nemesis.stall()?;
                let count = nemesis.rng.random_range(1..=nemesis.minority());
                nemesis.kill_leaders(count)?;
                nemesis.heal_and_wait()
            }
            Episode::StallThenKillTwoLeadersInTurn => {
                nemesis.stall()?;
                nemesis.kill_leaders(1)?;
                // The next leaders recover from the witnesses, but cannot commit what they found.
                nemesis.wait(1000..3000)?;
                nemesis.kill_leaders(1)?;
                nemesis.heal_and_wait()
            }
            Episode::StallThenCutLeaders => {
                nemesis.stall()?;
                let regions = nemesis.pick_regions(1, true)?;
                nemesis.apply(Fault::pause(names(&nemesis.nodes_in(&regions)?)))?;
                // Healing ends the stall, and the old leaders wake up behind a cut with their long
                // tails.
                nemesis.apply(Fault::Heal)?;
                nemesis.apply(Fault::cut(&regions, false))?;
                nemesis.wait(0..3000)?;
                nemesis
                    .apply(Fault::resume(names(&nemesis.members_that_are(NodeState::Paused)?)))?;
                nemesis.wait_in_silence(regions, 1000..3000)
            }
            Episode::StallThenKillAll => nemesis.stall().and_then(|()| nemesis.kill(&everywhere)),
            Episode::Storm => nemesis.storm(),
            Episode::Wipe => nemesis.wipe(),
            Episode::StallThenWipe => nemesis.stall().and_then(|()| nemesis.wipe()),
            Episode::RollBack => nemesis.roll_back(),
            Episode::RollBackUnseen => nemesis.roll_back_unseen(),
            Episode::Corrupt => nemesis.corrupt(),
            Episode::Resize => nemesis.resize(),
            Episode::Replace => nemesis.replace(),
        }
    }
}

impl Nemesis<'_> {
    fn kill(&mut self, regions: &[String]) -> Result<()> {
        let nodes = names(&self.nodes_in(regions)?);
        if nodes.is_empty() { Ok(()) } else { self.apply(Fault::kill(nodes)) }
    }

    fn kill_leaders(&mut self, regions: usize) -> Result<()> {
        let regions = self.pick_regions(regions, true)?;
        self.kill(&regions)
    }

    /// Lets writes pile up that only the leaders and the witnesses hold.
    fn stall(&mut self) -> Result<()> {
        let between_changes = self.world.locks_shards.lock();
        self.apply(Fault::StallLog)?;
        drop(between_changes);
        self.wait(1000..2500)
    }

    /// The survivors must recover by themselves before the dead return.
    fn heal_and_wait(&mut self) -> Result<()> {
        self.apply(Fault::Heal)?;
        self.wait(2000..5000)
    }

    /// Strikes one node while the other gateways of its region, which forward their requests to it,
    /// carry on.
    fn strike_owner(&mut self) -> Result<()> {
        let leading = self.rng.random_bool(0.3);
        let owner = self.pick_node(leading)?;
        if self.nodes_in(std::slice::from_ref(&owner.region))?.len() == 1 {
            self.grow(&owner.region)?;
            self.wait_until("the shards have moved", Status::is_whole)?;
        }
        // Each time it wakes with copies of requests that their gateways may have taken back.
        for _ in 0..self.rng.random_range(2..5) {
            self.apply(Fault::pause([&owner.name]))?;
            self.wait(20..800)?;
            self.apply(Fault::resume([&owner.name]))?;
            self.wait(200..800)?;
        }
        self.apply(Fault::kill([&owner.name]))?;
        self.endure(self.everywhere())
    }

    /// Short faults on top of each other, with no time to recover.
    fn storm(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(6..14) {
            let regions = self.pick_regions(1, false)?;
            let nodes = names(&self.nodes_in(&regions)?);
            match self.rng.random_range(0..8) {
                0 | 1 => self.kill(&regions)?,
                2 if !nodes.is_empty() => self.apply(Fault::pause(nodes))?,
                3 | 4 => {
                    let one_way = self.rng.random();
                    self.apply(Fault::cut(regions, one_way))?;
                }
                5 => self.apply(Fault::StallLog)?,
                _ => self.mend()?,
            }
            self.wait(0..1500)?;
        }
        Ok(())
    }

    /// Brings back the nodes that forgot, perhaps while others that remember are gone. An amnesiac
    /// that voted or answered recovery would then make a majority that knows nothing.
    fn return_forgetful(&mut self, forgetful: &[Node]) -> Result<()> {
        if self.rng.random() {
            let mut others = self.pick_regions(self.regions.len(), true)?;
            others.retain(|region| forgetful.iter().all(|node| node.region != *region));
            self.kill(&others[..1])?;
        }
        let started = self.apply(Fault::start(names(forgetful)));
        if self.damaged.is_empty() {
            started?;
        }
        self.apply(Fault::Heal)?;
        self.wait(0..4000)
    }

    fn wipe(&mut self) -> Result<()> {
        let regions = self.pick_minority()?;
        let nodes = self.nodes_in(&regions)?;
        self.apply(Fault::wipe(names(&nodes)))?;
        self.return_forgetful(&nodes)
    }

    fn roll_back(&mut self) -> Result<()> {
        let regions = self.pick_minority()?;
        let nodes = self.nodes_in(&regions)?;
        let copies = self.lab.dir().join("old-disks");
        self.apply(Fault::pause(names(&nodes)))?;
        nodes.iter().try_for_each(|node| disks::copy(&node.data, &copies.join(&node.name)))?;
        self.apply(Fault::resume(names(&nodes)))?;
        // By then peers have heard of later writes, and can tell the copy from the real disk.
        self.wait(2000..4000)?;
        if self.rng.random() {
            self.stall()?;
        }
        self.apply(Fault::kill(names(&nodes)))?;
        self.note("the old copies replace their disks".into());
        nodes.iter().try_for_each(|node| disks::copy(&copies.join(&node.name), &node.data))?;
        std::fs::remove_dir_all(copies)?;
        self.return_forgetful(&nodes)
    }

    /// Puts back copies of any age, down to a moment, of which no peer knows better. Either all
    /// nodes lose power, or the copies are so recent that their nodes had no time to tell.
    fn roll_back_unseen(&mut self) -> Result<()> {
        let regions = self.pick_minority()?;
        let (nodes, all) = (self.nodes_in(&regions)?, self.members_that_are(NodeState::Running)?);
        let (copies, is_power_cut) = (self.lab.dir().join("old-disks"), self.rng.random_bool(0.6));
        if self.rng.random() {
            self.stall()?;
        }
        let marks: Vec<_> =
            all.iter().map(|it| disks::Marks::read(&it.data)).collect::<Result<_>>()?;
        self.apply(Fault::pause(names(&nodes)))?;
        nodes.iter().try_for_each(|node| disks::copy(&node.data, &copies.join(&node.name)))?;
        self.apply(Fault::resume(names(&nodes)))?;
        let longest_ms = if is_power_cut && self.rng.random() { 3000 } else { 60 };
        self.wait(0..longest_ms)?;
        self.apply(Fault::kill(names(if is_power_cut { &all } else { &nodes })))?;
        self.note("the old copies replace their disks".into());
        if is_power_cut {
            marks.iter().try_for_each(disks::Marks::put_back)?;
        }
        nodes.iter().try_for_each(|node| disks::copy(&copies.join(&node.name), &node.data))?;
        std::fs::remove_dir_all(copies)?;
        if is_power_cut { Ok(()) } else { self.return_forgetful(&nodes) }
    }

    fn corrupt(&mut self) -> Result<()> {
        let leading = self.rng.random();
        let node = self.pick_node(leading)?;
        self.apply(Fault::kill([&node.name]))?;
        disks::take_set_aside(&node.data);
        let damage = disks::corrupt(&node.data, &mut self.rng)?;
        self.note(format!("on {}, {damage}", node.name));
        self.damaged.insert(node.name.clone());
        self.return_forgetful(std::slice::from_ref(&node))?;
        self.mend()?;
        self.wait_until("the damaged node has caught up", Status::is_whole)?;
        // Hashing reads all the node's data, so it meets the damage or shows that it changed
        // nothing.
        if let Verdict::Differ(report) = health::verify(self.lab)? {
            anyhow::bail!("damage to a file went unnoticed and changed a replica\n{report}");
        }
        self.look_after_nodes()?;
        if !disks::take_set_aside(&node.data) {
            // Damage met later would make one region too many forget at once.
            self.apply(Fault::wipe([&node.name]))?;
        }
        self.mend()?;
        self.wait_until("the damaged node has caught up for good", Status::is_whole)?;
        self.damaged.clear();
        Ok(())
    }

    /// Adds a node to a region that has only one, and otherwise removes one.
    fn resize(&mut self) -> Result<()> {
        let members = self.schedule.members(self.lab)?;
        let crowded =
            |node: &&Node| members.iter().filter(|other| other.region == node.region).count() > 1;
        if let Some(node) = members.iter().filter(crowded).choose(&mut self.rng) {
            self.operate(&node.name, &["node", "remove", &node.name, "--no-wait"])?;
            self.disturb()?;
            self.finish_removal(node)?;
            return self.retire(node);
        }
        let region = self.pick_node(true)?.region;
        self.grow(&region)?;
        self.disturb()
    }

    fn grow(&mut self, region: &str) -> Result<()> {
        let node = self.add_node(region)?;
        self.operate(
            &node.name,
            &["node", "add", &node.name, "--region", region, "--peer", &node.peer, "--no-wait"],
        )
    }

    fn replace(&mut self) -> Result<()> {
        let leading = self.rng.random();
        let dead = self.pick_node(leading)?;
        let node = self.add_node(&dead.region)?;
        self.retire(&dead)?;
        self.operate(
            &node.name,
            &[
                "node",
                "replace",
                &dead.name,
                "--with",
                &node.name,
                "--peer",
                &node.peer,
                "--no-wait",
            ],
        )?;
        self.disturb()?;
        self.finish_removal(&dead)
    }

    /// With `--no-wait`, a node that is leaving stays listed until the operator asks again.
    fn finish_removal(&mut self, node: &Node) -> Result<()> {
        self.wait_until("the shards have moved", |status| status.whole)?;
        self.operate(&node.name, &["node", "remove", &node.name])
    }

    fn add_node(&mut self, region: &str) -> Result<Node> {
        self.apply(Fault::Add { region: region.into() })?;
        self.lab.cluster()?.nodes.pop().context("the lab added no node")
    }

    fn retire(&mut self, node: &Node) -> Result<()> {
        self.schedule.retired.insert(node.name.clone());
        self.world.set_gateways(self.schedule.members(self.lab)?);
        self.apply(Fault::wipe([&node.name]))
    }

    /// Runs the operator's tool at some node other than the one that it is `about`.
    fn operate(&mut self, about: &str, args: &[&str]) -> Result<()> {
        let running = self.members_that_are(NodeState::Running)?;
        let at = running.iter().find(|node| node.name != about).context("no other node runs")?;
        self.note(format!("onetrip {}", args.join(" ")));
        let output = self.lab.onetrip(&at.name, args)?;
        ensure!(
            output.status.success(),
            "onetrip {args:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        self.world.set_gateways(self.schedule.members(self.lab)?);
        Ok(())
    }

    /// Perhaps interrupts the shards that are moving.
    fn disturb(&mut self) -> Result<()> {
        self.wait(200..1500)?;
        match self.rng.random_range(0..4) {
            0 => self.kill_leaders(1)?,
            1 => self.stall()?,
            2 => self.storm()?,
            _ => {}
        }
        self.wait(500..2000)?;
        self.mend()
    }
}
