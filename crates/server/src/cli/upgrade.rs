//! `onetrip upgrade`.

use anyhow::ensure;
use onetrip_protocol::version::Version;

use super::choosing::{KEEP_TRYING, for_up_to, keep_trying};
use super::connection::Target;
use super::status::table;
use crate::admin::{ClusterStatus, NodeStatus};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Raises the active version, which turns on what is new in this release. Every node must be
    /// running it. Afterwards no node can go back to the previous release
    #[arg(long)]
    finalize: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut status = args.target.status()?;
    if args.finalize {
        // The nodes check this too, but an old one would not know the request.
        refuse_old_nodes(&status, "finalize the upgrade")?;
        status = args.target.ask(|node| node.administer(&["UPGRADE", "FINALIZE"]))?;
    }
    println!("{}", render(&status).trim_end());
    Ok(())
}

/// Waits for a node that can tell it.
pub fn active_version(target: &Target) -> anyhow::Result<Version> {
    keep_trying(for_up_to(KEEP_TRYING), || Ok(target.status()?.active_version))
}

/// Fails if a node that is up runs the previous release, since the cluster then cannot do `what`.
fn refuse_old_nodes(status: &ClusterStatus, what: &str) -> anyhow::Result<()> {
    let old = status.nodes.iter().filter(|it| it.up && !it.runs(Version::NEWEST));
    let old = Vec::from_iter(old.map(|node| format!("{} runs {}", node.name, node.version)));
    ensure!(
        old.is_empty(),
        "cannot {what}: {}. Nothing was changed. Restart every node with the new program, and run \
         this again",
        old.join(", ")
    );
    Ok(())
}

fn render(status: &ClusterStatus) -> String {
    let row = |node: &NodeStatus| {
        let version = if node.up { &node.version } else { "down" };
        vec![node.name.clone(), node.region.clone(), version.into()]
    };
    format!(
        "{}{}\nactive version: {}\n{}",
        status.caveat().map(|caveat| caveat + "\n").unwrap_or_default(),
        table(&["NODE", "REGION", "VERSION"], status.nodes.iter().map(row)),
        status.active_version,
        status.next_upgrade_step().unwrap_or_default()
    )
}
