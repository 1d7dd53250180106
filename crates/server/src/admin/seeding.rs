//! Gives a cluster of release 0.1.0, whose map has no users and settings, those of its nodes'
//! configs. Until then each node goes by its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use onetrip_driver::Sent;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{ClusterMap, MapError, MemberState};

use crate::config::ClusterConfig;
use crate::node::{Answer, Question, Server, ask_all};

const TRY_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

pub async fn seed_if_lacking(server: Arc<Server>) {
    let server = &*server;
    let seed = |map: ClusterMap| async move {
        Ok(map.with_config(agreed_config(server, &map).await?.encode()))
    };
    while ClusterConfig::decode(&server.wait_for_client().await.map().config).is_none() {
        tokio::time::sleep(TRY_EVERY).await;
        _ = super::map::update(server, Sent::own_work(), seed).await;
    }
}

/// The only values that may be saved. A node that has not answered may have promised longer times.
pub async fn agreed_config(server: &Server, map: &ClusterMap) -> anyhow::Result<ClusterConfig> {
    let (config, silent) = config_so_far(server, map).await;
    ensure!(
        silent.is_empty(),
        "the cluster takes its users and settings from the configs of all its nodes, and still \
         waits for {}; nothing was changed. Start, replace or remove each of those first",
        silent.join(", ")
    );
    Ok(config)
}

/// With the names of the nodes whose configs are still missing from it.
pub async fn config_so_far(server: &Server, map: &ClusterMap) -> (ClusterConfig, Vec<String>) {
    if let Some(config) = ClusterConfig::decode(&map.config) {
        return (config, Vec::new());
    }
    let seeds = seeds_in(ask_all(server, Question::Seed).await);
    let staying = map.nodes.iter().filter(|node| node.state == MemberState::Active);
    let silent = staying.filter(|node| !seeds.contains_key(&node.id));
    let silent = silent.map(|node| node.name.clone()).collect();
    let is_first = |(node, seed)| (usize::from(node) < server.config.nodes.len(), seed);
    (ClusterConfig::merged(&Vec::from_iter(seeds.into_iter().map(is_first))), silent)
}

/// What each node would begin a cluster with. Fails if one of them cannot tell, or is silent and
/// not among those that the operator goes on `without`.
pub async fn all_seeds(
    server: &Server,
    without: &[String],
) -> anyhow::Result<BTreeMap<NodeId, ClusterConfig>> {
    let (map, config) = (server.wait_for_client().await.map(), server.cluster_config());
    if let Some(name) = without.iter().find(|name| map.node_named(name).is_none()) {
        bail!(MapError::UnknownNode(name.clone()));
    }
    // Notes list only passwords that configs have given.
    let is_at_stake = config.users.iter().any(|it| config.from_files.contains(&it.password_hash));
    let (began, mut answers) = (Instant::now(), BTreeMap::new());
    loop {
        answers.extend(ask_all(server, Question::Seed).await);
        let silent = map.present().filter(|it| !answers.contains_key(&it.id) && is_at_stake);
        let silent = silent.filter(|node| !without.contains(&node.name));
        let silent = Vec::from_iter(silent.map(|node| &*node.name));
        if silent.is_empty() {
            break;
        }
        ensure!(
            began.elapsed() < ANSWER_WITHIN,
            "no answer from {}, which may have the only note of a revoked password. Start it and \
             run this again. If it is gone for good, add --without {}, and then check the \
             passwords with `onetrip user`",
            silent.join(", "),
            silent.join(" --without ")
        );
        tokio::time::sleep(ANSWER_WITHIN / 20).await;
    }
    let unsure = map.present().filter(|node| matches!(answers.get(&node.id), Some(Answer::Done)));
    let unsure = Vec::from_iter(unsure.map(|node| &*node.name));
    ensure!(
        unsure.is_empty(),
        "{} cannot read the note of revoked passwords, whose name ends in `.cluster`; see the \
         log there. Copy that file again, or delete it, restart the node, and run this again",
        unsure.join(", ")
    );
    Ok(seeds_in(answers))
}

fn seeds_in(
    answers: impl IntoIterator<Item = (NodeId, Answer)>,
) -> BTreeMap<NodeId, ClusterConfig> {
    let seed = |(node, answer)| {
        let Answer::Seed(text) = answer else { return None };
        Some((node, ClusterConfig::decode(&text)?))
    };
    answers.into_iter().filter_map(seed).collect()
}
