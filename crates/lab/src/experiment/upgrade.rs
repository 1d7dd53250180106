//! A cluster of the previous release is upgraded under load, taken back, and upgraded for good.
//!
//! Unlike a missed target, a step that goes wrong or a write that fails is an error here. The
//! clients of the fault check play throughout, with their batches, functions and pops.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::harness::{Harness, TestCluster};
use crate::bench::{Load, Report, Share, UnevenShares, Window};
use crate::check::check_beside;
use crate::check::health::{self, PATIENCE, Status};
use crate::process::{self, wait_for};
use crate::{Fault, Node};

/// Long enough for thousands of writes that only the witnesses have.
const STALL: Duration = Duration::from_millis(1500);
/// How a node sends its own clients to another in any restart. No other error may occur.
const TURNED_AWAY: [&str; 2] =
    ["TRYAGAIN this node is shutting down", "TRYAGAIN this node is starting"];

struct Story<'a> {
    cluster: &'a TestCluster,
    old: PathBuf,
    new: PathBuf,
    /// The first two regions share the leading. The second takes over when the first is killed.
    first: Vec<Node>,
    second: Vec<Node>,
    others: Vec<Node>,
    /// Each with the second in which it ended.
    steps: Vec<(&'static str, f64)>,
    replayed: Vec<(&'static str, u64)>,
}

pub(super) fn upgrade(harness: &mut Harness) -> Result<()> {
    let old = harness.args.server.as_ref();
    let old = old.context("pass --server with the `onetrip` of the previous release")?;
    let regions = harness.topology().regions;
    ensure!(regions.len() >= 3, "an upgrade without a stop needs at least three regions");
    let cluster =
        &harness.start_cluster(&[&format!("leader_regions={}", regions[..2].join(","))])?;
    let nodes = cluster.lab.cluster()?.nodes;
    let load = Load {
        uneven: UnevenShares { trades: 0.01, pair_reads: 0.01, ..UnevenShares::default() },
        ..harness.load(2000, 120 + 16 * nodes.len() as u32)
    };
    let (first, rest): (_, Vec<_>) = nodes.into_iter().partition(|it| it.region == regions[0]);
    let (second, others) = rest.into_iter().partition(|it| it.region == regions[1]);
    let (old, new) = (old.clone(), process::binary("onetrip")?);
    let (steps, replayed) = Default::default();
    let mut story = Story { cluster, old, new, first, second, others, steps, replayed };
    let (outcome, ((), judged)) =
        harness.bench_while("upgrading", cluster, &load, &Share::default(), |window| {
            check_beside(&cluster.lab, &regions, || story.tell(window))
                .inspect_err(|error| eprintln!("{error:#}; the load runs on"))
        })?;

    harness.note(format!("the clients of the fault check played too: {judged}"));
    for (version, writes) in story.replayed {
        harness.figure(format!("writes that {version} leaders replayed"), writes as f64);
    }
    let (report, mut began) = (Report::new(&outcome), 0);
    for (name, ended_s) in story.steps {
        let seconds = report.timeline.get(began..ended_s as usize);
        let seconds = seconds.context("the load ended before the last step; raise --seconds")?;
        let slowest_ms = seconds.iter().map(|second| second.longest_wait_ms).fold(0.0, f64::max);
        harness.figure(format!("{name}: slowest write, ms"), slowest_ms);
        began = ended_s as usize;
    }
    harness.figure("requests", report.requests as f64);
    harness.figure("requests that a stopping or starting node turned away", report.refused as f64);
    harness.figure("requests that lost their connection", report.lost as f64);
    let writes = report.regions.iter().flat_map(|it| &it.series).filter(|it| it.0.is_write());
    let failed: u64 = writes.map(|(_, latency)| latency.failed).sum();
    ensure!(failed == 0, "{failed} writes never got an answer: {:?}", report.errors);
    let is_allowed = |error: &String| TURNED_AWAY.iter().any(|it| error.starts_with(it));
    ensure!(report.errors.keys().all(is_allowed), "sends got these errors: {:?}", report.errors);
    Ok(())
}

impl Story<'_> {
    fn tell(&mut self, window: Window) -> Result<()> {
        let (old, new) = (&self.old.clone(), &self.new.clone());
        let all = &[&self.others[..], &self.second, &self.first].concat();
        window.sleep_until(1.0);
        let mut step = |name, act: &dyn Fn(&mut Story) -> Result<()>| {
            act(self).with_context(|| format!("in the step \"{name}\""))?;
            eprintln!("{:5.0} s: {name}", window.now_s());
            // Requests count by the second in which they fell due, so leave them time to end.
            let ended_s = window.now_s().ceil();
            self.steps.push((name, ended_s));
            window.sleep_until(ended_s + 1.0);
            anyhow::Ok(())
        };
        step("one region is upgraded", &|it| it.restart_in_turn(&it.second, new))?;
        step("a new node is rebuilt from old ones", &|it| it.rebuild(&it.second[0]))?;
        step("old leaders are killed", &|it| it.kill_first_region("new", new))?;
        step("both tools are used", &|it| it.use_both_tools())?;
        step("the others are upgraded", &|it| it.restart_in_turn(&it.others, new))?;
        step("one region goes back", &|it| {
            it.restart_in_turn(&it.second, old)?;
            it.expect_refusal_to_finalize(&format!("{} runs", it.second[0].name))
        })?;
        step("an old node is rebuilt from new ones", &|it| it.rebuild(&it.second[0]))?;
        step("new leaders are killed", &|it| it.kill_first_region("old", old))?;
        step("the others go back", &|it| {
            it.restart_in_turn(&it.others, old)?;
            it.tool(old, &it.first[0], &["verify"])
        })?;
        step("all are upgraded", &|it| it.restart_in_turn(all, new))?;
        step("the upgrade is finalized", &|it| it.finalize())?;
        step("the old program is refused", &|it| {
            it.expect_refusal_of_old_program(&it.others[0])?;
            it.tool(new, &it.first[0], &["verify"])
        })
    }

    fn start(&self, nodes: &[&String], program: &Path) -> Result<()> {
        self.cluster.lab.fault(Fault::install(nodes, program))?;
        self.cluster.lab.fault(Fault::start(nodes))
    }

    fn wait_until(&self, what: &str, is: impl Fn(&Status) -> bool) -> Result<()> {
        health::wait_until(&self.cluster.lab, what, is, || Ok(()))
    }

    fn wait_until_whole(&self) -> Result<()> {
        self.wait_until("every shard is whole", Status::is_whole)
    }

    /// Fails if a node does not open its own data, though it could copy the others'.
    fn resume(&self, nodes: &[Node], program: &Path) -> Result<()> {
        self.start(&names(nodes), program)?;
        self.wait_until_whole()?;
        nodes.iter().try_for_each(|Node { name, data, .. }| {
            ensure!(!data.join("set-aside").exists(), "{name} has set its data aside");
            Ok(())
        })
    }

    fn restart_in_turn(&self, nodes: &[Node], program: &Path) -> Result<()> {
        nodes.chunks(1).try_for_each(|node| {
            self.cluster.lab.fault(Fault::term(names(node)))?;
            self.resume(node, program)
        })
    }

    fn rebuild(&self, node: &Node) -> Result<()> {
        self.cluster.lab.fault(Fault::wipe([&node.name]))?;
        self.cluster.lab.fault(Fault::start([&node.name]))?;
        self.wait_until_whole()
    }

    /// The second region alone runs `program`, so its leaders must replay what the other version
    /// has acknowledged and recorded. The first region then opens its crashed folders with it.
    fn kill_first_region(&mut self, version: &'static str, program: &Path) -> Result<()> {
        let (lab, successors) = (&self.cluster.lab, &self.second[0].region);
        let replayed = || {
            let status = self.cluster.status()?;
            anyhow::Ok(status.total(|it| it.recovered_writes * u64::from(it.region == *successors)))
        };
        let settled = wait_for(PATIENCE, || Ok(self.cluster.status()?.settled.then_some(())))?;
        settled.context("the leaders never reached their places")?;
        let before = replayed()?;
        lab.fault(Fault::StallLog)?;
        std::thread::sleep(STALL);
        lab.fault(Fault::kill(names(&self.first)))?;
        lab.fault(Fault::Heal)?;
        self.wait_until("every shard serves", |status| status.serving)?;
        self.resume(&self.first, program)?;
        let writes = replayed()?.saturating_sub(before);
        ensure!(writes > 0, "the leaders in {successors} have replayed nothing");
        self.replayed.push((version, writes));
        Ok(())
    }

    fn use_both_tools(&self) -> Result<()> {
        let pairs = [(&self.old, &self.second[0]), (&self.new, &self.others[0])];
        pairs.into_iter().try_for_each(|(program, node)| {
            self.tool(program, node, &["status"])?;
            self.tool(program, node, &["verify"])?;
            self.tool(program, node, &["config", "get", "once_ttl_s"])?;
            self.tool(program, node, &["backup", "--to", &format!("{}.backup", node.name)])
        })?;
        self.tool(&self.new, &self.others[0], &["upgrade"])
    }

    fn finalize(&self) -> Result<()> {
        let away = &self.others[..1];
        self.cluster.lab.fault(Fault::term(names(away)))?;
        self.expect_refusal_to_finalize(&format!("{} does not answer", away[0].name))?;
        // The refusal has closed no way back.
        self.resume(away, &self.old)?;
        self.restart_in_turn(away, &self.new)?;
        self.tool(&self.new, &self.first[0], &["upgrade", "--finalize"])
    }

    /// Asks a node directly, since the tool has checks of its own.
    fn expect_refusal_to_finalize(&self, reason: &str) -> Result<()> {
        let mut client = self.cluster.lab.connect(&self.first[0].name)?;
        client.set_timeout(PATIENCE)?;
        let reply = client.call(&["ONETRIP", "UPGRADE", "FINALIZE"])?.to_string();
        ensure!(reply.contains(reason), "finalizing was not refused since {reason}: {reply}");
        Ok(())
    }

    fn expect_refusal_of_old_program(&self, node: &Node) -> Result<()> {
        let (lab, name) = (&self.cluster.lab, &node.name);
        lab.fault(Fault::term([name]))?;
        let mut check = Command::new(&self.old);
        let on_folder = run(check.args(["serve", "--check", "--config"]).arg(&node.config));
        ensure!(
            on_folder.is_err_and(|it| it.to_string().contains("version")),
            "it takes the folder"
        );

        lab.fault(Fault::wipe([name]))?;
        self.start(&[name], &self.old)?;
        let is_told = || Ok(fs::read_to_string(&node.log)?.find("upgrade the older of the two"));
        wait_for(PATIENCE, is_told)?.context("its peers have not refused it")?;
        ensure!(!self.cluster.status()?.is_up(name), "its peers have let it in");
        self.restart_in_turn(std::slice::from_ref(node), &self.new)
    }

    fn tool(&self, program: &Path, node: &Node, args: &[&str]) -> Result<()> {
        let mut command = Command::new(program);
        run(command.args(args).args(["--at", &node.resp]).current_dir(self.cluster.lab.dir()))
    }
}

fn names(nodes: &[Node]) -> Vec<&String> {
    nodes.iter().map(|node| &node.name).collect()
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    if !output.status.success() {
        bail!("{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    }
    Ok(())
}
