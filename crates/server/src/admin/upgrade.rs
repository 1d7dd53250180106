//! Raising the cluster's [active version](onetrip_protocol::version).
//!
//! That takes two changes of the map. The first requires the new program, so that each node which
//! saves it refuses older ones, as peers and on its folder. The second lets nodes write the new
//! forms, and is made only once every node has saved the first.

use std::time::{Duration, Instant};

use anyhow::ensure;
use onetrip_driver::{Error, Sent};
use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_protocol::version::Version;

use super::ClusterStatus;
use super::cluster_config::wait_until_in_force;
use crate::config::{ClusterConfig, Versions};
use crate::node::{Answer, Question, Server, ask_each};

/// A node with a busy disk may take seconds to save the map.
const CONFIRM_WITHIN: Duration = Duration::from_secs(5);

/// `status` must answer without a majority too.
const READ_MAP_WITHIN: Duration = Duration::from_secs(3);

/// The cluster's status. Only the stored map tells whether it can go back, since the nodes may have
/// yet to hear of a finalizing whose author has died.
pub async fn status(server: &Server) -> anyhow::Result<ClusterStatus> {
    let status = ClusterStatus::gather(server).await?;
    if !status.awaits_finalizing() || !status.is_trustworthy() {
        return Ok(status);
    }
    match tokio::time::timeout(READ_MAP_WITHIN, super::map::read(server)).await {
        Ok(Ok(map)) if map.version > status.map_version => ClusterStatus::gather(server).await,
        Ok(Ok(_)) => Ok(ClusterStatus { can_go_back: true, ..status }),
        _ => Ok(status),
    }
}

/// If this fails half way, asking again finishes it.
pub async fn finalize(server: &Server, sent: Sent) -> anyhow::Result<()> {
    let mut has_taken_a_step = false;
    loop {
        let map = super::map::update(server, sent, |map| take_next_step(server, map)).await;
        let map = map.map_err(|error| match error.downcast_ref() {
            Some(&Error::TryAgain(why)) if has_taken_a_step => Error::Unknown(why).into(),
            _ => error,
        })?;
        has_taken_a_step = true;
        if ClusterConfig::versions_in(Some(&map)) == Versions::NEWEST {
            tracing::info!(version = %Version::NEWEST, "the upgrade is finalized");
            // No node may serve by the old version's rules once the operator has the answer.
            wait_until_in_force(server, &map).await?;
            return Ok(());
        }
    }
}

async fn take_next_step(server: &Server, map: ClusterMap) -> anyhow::Result<ClusterMap> {
    let old = ClusterConfig::versions_in(Some(&map));
    let (versions, state) = match old {
        Versions::NEWEST => return Ok(map),
        Versions { required: Version::NEWEST, .. } => {
            (Versions::NEWEST, "The cluster serves as before, but can no longer go back")
        }
        _ => (Versions { required: Version::NEWEST, ..old }, "Nothing was changed"),
    };
    let obstacles = lasting_obstacles(server, &map).await;
    ensure!(
        obstacles.is_empty(),
        "cannot finalize the upgrade: {}. {state}. Start every node with version {}, or remove it \
         from the cluster, and run this again",
        obstacles.join(", "),
        Version::NEWEST
    );
    let config = ClusterConfig::agreed_in(&map)?;
    Ok(map.with_config(ClusterConfig { versions, ..config }.encode()))
}

async fn lasting_obstacles(server: &Server, map: &ClusterMap) -> Vec<String> {
    let (began, mut obstacles) = (Instant::now(), find_obstacles(server, map).await);
    while !obstacles.is_empty() && began.elapsed() < CONFIRM_WITHIN {
        tokio::time::sleep(CONFIRM_WITHIN / 20).await;
        obstacles = find_obstacles(server, map).await;
    }
    obstacles
}

/// Names each node that does not show that it runs the new program and has saved `map`.
///
/// A node checks a peer's program only when they connect. So we first see that all have the map,
/// and only then ask what they run. An old program that is started after its node's answer finds
/// every peer refusing it.
async fn find_obstacles(server: &Server, map: &ClusterMap) -> Vec<String> {
    let ask = |question: Question| {
        ask_each(server, map.present().map(|node| (node.id, question.clone())).collect())
    };
    let saved = ask(Question::HasMap(map.version)).await;
    let reports = ask(Question::Report).await;
    let obstacle = |Member { id, name, .. }: &Member| match (saved.get(id), reports.get(id)) {
        (_, Some(Answer::Report(it))) if !Version::NEWEST.is_known_to(&it.version) => {
            Some(format!("{name} runs {}", it.version))
        }
        (Some(Answer::HasMap(true)), Some(Answer::Report(it))) if it.map_version >= map.version => {
            None
        }
        (_, None) => Some(format!("{name} does not answer")),
        _ => Some(format!("{name} has yet to save the cluster map")),
    };
    map.present().filter_map(obstacle).collect()
}
