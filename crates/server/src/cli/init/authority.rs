//! `onetrip init --rotate-ca`: replacing the certificate authority in the folder that `init` made.
//!
//! After each step the folder describes a cluster that works together with the one before it, so
//! nodes may be given their files one by one, and `--add` makes a usable node at any point.

use std::path::Path;

use anyhow::{Context, ensure};
use onetrip_transport::Authority;

use super::{Files, Plan, read};

/// The key of the new authority, from the first step to the last.
const NEXT_KEY: &str = "ca.next.key";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// First: makes a new authority, and puts it beside the old one in every ca.pem
    Trust,
    /// Second: gives every node a node.pem and a node.key from the new authority
    Reissue,
    /// Third: takes the old authority out of every ca.pem
    Finish,
}

pub(super) fn rotate(dir: &Path, step: Step) -> anyhow::Result<()> {
    let plan = Plan::read(dir)?;
    ensure!(plan.cluster_secret.is_none(), "this cluster has no TLS, and so no authority");
    let key = read(dir, "ca.key")?;
    let next_key = dir.join(NEXT_KEY).exists().then(|| read(dir, NEXT_KEY)).transpose()?;
    let is_reissued = next_key.as_ref() == Some(&key);
    let current = Authority::from_key(&key)?.certificate()?;
    let next = next_key.as_deref().map(Authority::from_key).transpose()?;
    let trusting = |pem: String| -> Files {
        let folders = plan.nodes.iter().map(|node| &*node.name).chain([""]);
        folders.map(|folder| (Path::new(folder).join("ca.pem"), pem.clone().into())).collect()
    };
    let then = match step {
        Step::Trust => {
            ensure!(!is_reissued, "a change is under way; end it with `--rotate-ca finish` first");
            let next = next.map_or_else(Authority::generate, Ok)?.certificate()?;
            let key = (NEXT_KEY.into(), next.key.expose().into());
            plan.write(dir, [vec![key], trusting(current.pem + &next.pem)].concat())?;
            "Give ca.pem to every client and every node, and send each node SIGHUP. Then run \
             `--rotate-ca reissue`."
        }
        Step::Reissue => {
            let next = next.context("there is no new authority; run `--rotate-ca trust` first")?;
            let mut files = Files::new();
            for node in &plan.nodes {
                files.extend(node.credentials(&next)?);
            }
            files.push(("ca.key".into(), next.certificate()?.key.expose().into()));
            plan.write(dir, files)?;
            "Give each node its node.pem and node.key, and send it SIGHUP. Then run `--rotate-ca \
             finish`."
        }
        Step::Finish => {
            ensure!(is_reissued, "run `--rotate-ca trust` and `--rotate-ca reissue` first");
            plan.write(dir, trusting(current.pem))?;
            std::fs::remove_file(dir.join(NEXT_KEY))?;
            "Give ca.pem to every client and every node. Then restart the nodes one by one, which \
             ends any connection that was made with an old key."
        }
    };
    println!("Wrote {}. {then}", dir.display());
    Ok(())
}
