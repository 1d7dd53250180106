//! A cluster's regions move from place to place under load.
//!
//! The lab's delays go by region, so here a place is only a name, and no distance changes. The
//! players are in the regions whose nodes stay, since a load balancer would move any others.

use anyhow::{Context, Result, ensure};

use super::harness::Harness;
use crate::bench::{Load, Report, Share, UnevenShares, Window};
use crate::check::check_beside;
use crate::check::health::{self, Status, Verdict};
use crate::process::wait_for;
use crate::{Fault, Lab};

const STAYING: [&str; 3] = ["us-east", "sydney", "mumbai"];
/// Its moves take the leaders along.
const LEADING: &str = "us-west";
/// The node that the operator asks.
const AT: &str = "us-east-1";

pub(super) fn move_regions(harness: &mut Harness) -> Result<()> {
    harness.use_topology("two-gateways")?;
    let cluster = harness.start_cluster(&[&format!("leader_regions={LEADING}")])?;
    let mut story = Story { lab: &cluster.lab, retired: Vec::new(), steps: Vec::new() };
    for region in harness.topology().voters_names() {
        story.operate(&["node", "place", "--region", &region, "--in", "first"])?;
    }
    let load = Load {
        uneven: UnevenShares { trades: 0.01, pair_reads: 0.01, ..UnevenShares::default() },
        ..harness.load(2000, 180)
    };
    let regions = Vec::from(STAYING.map(String::from));
    let mut gateways = cluster.lab.cluster()?;
    // Players who roam to a region that moves are sent to one that stays.
    let staying = gateways.node(AT)?.resp.clone();
    for node in gateways.nodes.iter_mut().filter(|node| !regions.contains(&node.region)) {
        node.resp.clone_from(&staying);
    }
    let share = Share { regions: regions.clone(), ..Share::default() };
    let (outcome, ((), judged)) =
        harness.bench_through("moving", &cluster, &gateways, &load, &share, |window| {
            check_beside(&cluster.lab, &regions, || story.tell(window))
                .inspect_err(|error| eprintln!("{error:#}; the load runs on"))
        })?;
    ensure!(health::verify(&cluster.lab)? == Verdict::Alike, "the replicas are not all alike");

    harness.note(format!("the clients of the fault check played too: {judged}"));
    let (report, mut began) = (Report::new(&outcome), 0);
    for (name, ended) in story.steps {
        let seconds = report.timeline.get(began..ended);
        let seconds = seconds.context("the load ended before the last step; raise --seconds")?;
        let slowest_ms = seconds.iter().map(|second| second.longest_wait_ms).fold(0.0, f64::max);
        harness.figure(format!("{name}: seconds"), seconds.len() as f64);
        harness.figure(format!("{name}: slowest write, ms"), slowest_ms);
        began = ended;
    }
    harness.figure("requests", report.requests as f64);
    let failed = (report.refused + report.lost) as f64;
    harness.figure("requests that were refused or lost", failed).at_most(|_| 0.0);
    Ok(())
}

struct Story<'a> {
    lab: &'a Lab,
    retired: Vec<String>,
    /// Each with the second in which it ended.
    steps: Vec<(&'static str, usize)>,
}

impl Story<'_> {
    fn tell(&mut self, window: Window) -> Result<()> {
        window.sleep_until(1.0);
        self.await_survival(0)?;
        for (region, place) in [("eu", "second"), ("sa", "second"), (LEADING, "third")] {
            self.move_region(region, place)?;
        }
        self.end_step("from one place to three", 1, window)?;
        self.move_region("asia", "fourth")?;
        self.move_region("sa", "fifth")?;
        self.end_step("from three places to five", 2, window)?;
        self.move_region(LEADING, "another-cloud")?;
        self.end_step("the leaders' region moves", 2, window)?;
        self.lab.fault(Fault::wipe(self.nodes_in("asia")?))?;
        self.await_survival(1)?;
        self.move_region("asia", "sixth")?;
        self.end_step("a lost region is replaced", 2, window)
    }

    fn end_step(&mut self, name: &'static str, places: u64, window: Window) -> Result<()> {
        health::wait_until(self.lab, "the cluster is whole", Status::is_whole, || Ok(()))?;
        self.await_survival(places).with_context(|| format!("after the step \"{name}\""))?;
        eprintln!("{:5.0} s: {name}", window.now_s());
        self.steps.push((name, window.now_s().ceil() as usize));
        Ok(())
    }

    /// The region gets as many new nodes as it had.
    fn move_region(&mut self, region: &str, place: &str) -> Result<()> {
        let old = self.nodes_in(region)?;
        let mut args = Vec::from(["region", "move", region, "--to", place].map(String::from));
        for _ in &old {
            self.lab.fault(Fault::Add { region: region.into() })?;
            let new = self.lab.cluster()?.nodes.pop().context("the lab added no node")?;
            args.push(format!("--with={}={}", new.name, new.peer));
        }
        self.operate(&Vec::from_iter(args.iter().map(|arg| &**arg)))?;
        self.lab.fault(Fault::wipe(&old))?;
        self.retired.extend(old);
        Ok(())
    }

    fn nodes_in(&self, region: &str) -> Result<Vec<String>> {
        let cluster = self.lab.cluster()?;
        let names = cluster.nodes_in(region).map(|node| node.name.clone());
        Ok(names.filter(|name| !self.retired.contains(name)).collect())
    }

    fn await_survival(&self, places: u64) -> Result<()> {
        let is_so = |status: &serde_json::Value| status["survives"]["places"] == places;
        let seen = wait_for(health::PATIENCE, || Ok(self.lab.status(AT).ok().filter(is_so)))?;
        seen.map(drop).with_context(|| format!("the data should survive {places} lost places"))
    }

    fn operate(&self, args: &[&str]) -> Result<()> {
        let output = self.lab.onetrip(AT, args)?;
        ensure!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
