//! `onetrip init --kubernetes`: the values that all regions' releases of the Helm chart share.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use onetrip_protocol::ids::MAX_REGIONS;
use onetrip_transport::Authority;
use serde::Serialize;

use super::{Args, Files, Plan, write_files};

const NAMESPACE: &str = "onetrip";
/// Kubernetes adds a hash to a StatefulSet's name, and the whole must fit in 63 characters.
const LONGEST_REGION: usize = 40;
const MOST_NODES: usize = 1024;

#[derive(Serialize)]
struct Region<'a> {
    name: &'a str,
    nodes: usize,
    domain: String,
}

fn is_label(text: &str) -> bool {
    let is_allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
    !text.is_empty() && text.chars().all(is_allowed) && text.trim_matches('-') == text
}

impl Region<'_> {
    fn parse(text: &str) -> Option<Region<'_>> {
        let (name, rest) = text.split_once('=')?;
        let (nodes, domain) = match rest.split_once('@') {
            Some((nodes, domain)) => (nodes, domain.into()),
            None => (rest, format!("onetrip-{name}-peers.{NAMESPACE}.svc.cluster.local")),
        };
        let nodes = nodes.parse().ok().filter(|nodes| (1..=MOST_NODES).contains(nodes))?;
        (is_label(name) && name.len() <= LONGEST_REGION && domain.split('.').all(is_label))
            .then_some(Region { name, nodes, domain })
    }

    /// Its pods, and the services of their namespace, which include those of later regions.
    fn hosts(&self) -> impl Iterator<Item = String> {
        let above = self.domain.split_once('.').map(|it| it.1).filter(|it| it.contains('.'));
        above.into_iter().chain([&*self.domain]).map(|domain| format!("*.{domain}"))
    }
}

/// `files` has the passwords and the authority already.
pub(super) fn create(
    args: &Args,
    plan: &Plan,
    (authority, ca): &(Authority, String),
    mut files: Files,
) -> anyhow::Result<()> {
    let parse = |text| {
        Region::parse(text).with_context(|| {
            format!(
                "{text:?} is not REGION=NODES or REGION=NODES@DOMAIN, such as eu=3. Names may have \
                 small letters, digits and dashes"
            )
        })
    };
    let regions = args.kubernetes.iter().map(|it| parse(it)).collect::<Result<Vec<_>, _>>()?;
    let names = BTreeSet::from_iter(regions.iter().map(|region| region.name));
    ensure!(
        names.len() == regions.len() && names.len() % 2 == 1 && names.len() <= MAX_REGIONS,
        "name 1, 3, 5 or 7 different regions. For three copies in one place, name three of its zones"
    );
    let seats = regions.iter().flat_map(|region| std::iter::repeat_n(region.name, region.nodes));
    ensure!(
        seats.clone().count() <= MOST_NODES,
        "a cluster begins with at most {MOST_NODES} nodes"
    );
    let shards = args.shards_for(seats);
    ensure!((1..=4096).contains(&shards), "--shards must be from 1 to 4096");

    let hosts = BTreeSet::from_iter(regions.iter().flat_map(Region::hosts));
    let hosts = Vec::from_iter(hosts.iter().map(|it| &**it).chain(["localhost", "127.0.0.1"]));
    let own = authority.issue("onetrip", &hosts)?;
    let values = serde_json::json!({
        "cluster": {
            "regions": regions,
            "shards": shards,
            "bootstrapBefore": plan.bootstrap_before,
            "users": plan.users,
        },
        "bootstrap": plan.bootstrap_before > 0,
        "tls": { "ca": ca, "certificate": own.pem, "key": own.key },
    });
    files.push(("values.json".into(), serde_json::to_vec_pretty(&values)?));
    write_files(&args.dir, files)?;

    let dir = args.dir.display();
    println!(
        "Wrote {dir}, which holds secrets. In each region's Kubernetes cluster, run its line:\n"
    );
    for Region { name, .. } in &regions {
        println!(
            "  helm install onetrip-{name} deploy/helm --namespace {NAMESPACE} --create-namespace \
             --values {dir}/values.json --set region={name}"
        );
    }
    if regions.len() == 1 {
        println!("\nWARNING: each key has one copy, so a lost volume loses keys for good.");
    }
    println!(
        "\nThe nodes create the cluster if all have started within {} s, and later need `onetrip \
         bootstrap`. The users are admin, default and reader; see {dir}/*.password.",
        args.bootstrap_within
    );
    Ok(())
}
