//! `onetrip-lab up`: start a cluster, wait until it serves, take faults until interrupted.

use std::fs::{self, File};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::layout::{Layout, UpOptions};
use super::supervisor::Supervisor;
use super::{config, control, security};
use crate::cluster;
use crate::process::{self, wait_for};
use crate::status::Status;

const SERVE_WITHIN: Duration = Duration::from_secs(180);
/// Once every shard serves, leaders get this long to reach their places.
const SETTLE_WITHIN: Duration = Duration::from_secs(20);

/// Runs a lab until SIGINT or SIGTERM. `on_ready` is called once the cluster file has been written.
pub fn up(
    options: &UpOptions,
    on_ready: impl FnOnce(&cluster::Cluster) -> Result<()>,
) -> Result<()> {
    process::catch_interrupts();
    let mut settings = config::parse_settings(&options.set)?;
    let mut layout = Layout::open(options)?;
    let is_new = !Layout::exists(&options.dir);
    fs::create_dir_all(&options.dir)
        .with_context(|| format!("cannot create {}", options.dir.display()))?;
    let dir = options.dir.canonicalize()?;
    let lock = File::open(&dir)?;
    lock.try_lock().ok().with_context(|| format!("a lab already runs in {}", dir.display()))?;
    _ = fs::remove_file(dir.join(cluster::FILE_NAME));
    // The nodes of a lab that was just killed may take a moment to let go of their ports.
    let all = 0..layout.regions.len();
    wait_for(Duration::from_secs(if is_new { 0 } else { 3 }), || {
        Ok(layout.check_ports(all.clone()).ok())
    })?;
    layout.check_ports(all)?;

    if is_new {
        layout.shards = settings.get("shards").cloned();
    } else if let Some(shards) = &layout.shards {
        settings.entry("shards").or_insert(shards.clone());
    }
    layout.save(&dir)?;
    let login = security::apply(options, &dir, &mut settings)?;
    let supervisor = Arc::new(Supervisor::launch(dir.clone(), layout, settings, options, login)?);
    let result = supervise(&supervisor, is_new, on_ready);
    let founded = supervisor.cluster().nodes.iter().any(|node| node.data.exists());
    supervisor.stop();
    if is_new && !founded {
        Layout::forget(&dir); // A mistyped setting must not tie the folder to this layout.
    }
    result
}

fn supervise(
    supervisor: &Arc<Supervisor>,
    is_new: bool,
    on_ready: impl FnOnce(&cluster::Cluster) -> Result<()>,
) -> Result<()> {
    control::listen(supervisor.clone())?;
    wait_until_ready(supervisor, is_new)?;
    if !process::interrupted() {
        supervisor.publish()?;
        on_ready(&supervisor.cluster())?;
    }
    while !process::interrupted() {
        supervisor.watch()?;
        supervisor.ration_cores();
    }
    Ok(())
}

/// In a new cluster every node must start. One that resumes may have lost some, as any cluster may.
fn wait_until_ready(supervisor: &Supervisor, is_new: bool) -> Result<()> {
    let start = Instant::now();
    let mut serving_since = None;
    // A cluster that resumes has users and settings of its own, which the configs do not change.
    let mut has_settings = is_new;
    while !process::interrupted() {
        supervisor.watch()?;
        let cluster = supervisor.cluster();
        let running: Vec<_> = cluster.nodes.iter().filter(|node| node.pid.is_some()).collect();
        if (is_new || running.len() * 2 <= cluster.nodes.len())
            && let Some(error) = supervisor.first_exit()
        {
            return Err(error);
        }
        let status = running.first().context("no node runs").and_then(|node| {
            if !has_settings {
                apply_config(node)?;
                has_settings = true;
            }
            Status::fetch(&node.resp)
        });
        match status {
            Err(error) if error.root_cause().to_string().contains("NOAUTH") => {
                bail!("this lab has users; pass --password, which becomes that of `default`")
            }
            Ok(status) if status.serving && !supervisor.awaits_gateways() => {
                // No shard waits for a node that has only a gateway.
                let is_there = |node: &&cluster::Node| match cluster
                    .topology
                    .gateways_only
                    .contains(&node.region)
                {
                    true if status.has_node(&node.name) => Status::fetch(&node.resp).is_ok(),
                    _ => status.is_up(&node.name) || !is_new,
                };
                if status.settled && running.iter().all(is_there) {
                    break;
                }
                if serving_since.get_or_insert_with(Instant::now).elapsed() > SETTLE_WITHIN {
                    eprintln!(
                        "note: every shard serves, but not all leaders are in their places yet"
                    );
                    break;
                }
            }
            _ if start.elapsed() < SERVE_WITHIN => {}
            Ok(_) => bail!(
                "some shards still do not serve; see the logs in {}",
                supervisor.dir.display()
            ),
            Err(error) => return Err(error.context("the cluster did not start")),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn apply_config(node: &cluster::Node) -> Result<()> {
    let mut command = Command::new(process::binary("onetrip")?);
    let output = command.args(["config", "apply", "--now"]).arg(&node.config).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Prints how to reach each node.
pub fn print_addresses(cluster: &cluster::Cluster) {
    println!("{:14}{:18}status page", "node", "Redis");
    for node in &cluster.nodes {
        println!("{:14}{:18}http://{}/", node.name, node.resp, node.http);
    }
}
