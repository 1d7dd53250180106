//! How a node that is not a founder learns its id.

use std::time::Duration;

use anyhow::ensure;
use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{ClusterMap, MemberState};
use onetrip_transport::{Dialer, Security};
use tokio::task::JoinSet;

use crate::config::Config;

/// What the Redis and HTTP ports say meanwhile.
pub const WAITING: &str = "it waits for `onetrip node add`";

const ASK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const ASKS_BETWEEN_HINTS: u32 = 40;

/// Waits until an operator has put this node in the cluster map.
pub async fn learn_id(config: &Config, security: &Security) -> anyhow::Result<(NodeId, ClusterMap)> {
    let dialer = Dialer::member(None, None, config.region(), security);
    let (name, region) = (&config.name, config.region_name());
    let mut asks = 0;
    loop {
        let map = first_map(&dialer, config.seeds()).await;
        let listed = map.as_ref().and_then(|map| map.node_named(name).zip(Some(map)));
        if let Some((node, map)) = listed.filter(|(node, _)| node.state != MemberState::Removed) {
            ensure!(
                map.regions == config.regions
                    && map.shards() == config.shards()
                    && node.region == config.region(),
                "the cluster has regions = {:?}, shards = {} and {name} in {}; make this config agree",
                map.regions,
                map.shards(),
                map.regions[usize::from(node.region)]
            );
            return Ok((node.id, map.clone()));
        }
        match map {
            _ if asks % ASKS_BETWEEN_HINTS != 0 => {}
            Some(_) => {
                tracing::info!("waiting for `onetrip node add {name} --region {region} --peer HOST:PORT`")
            }
            None => tracing::warn!("no answer from the cluster at any address in `join` or [[nodes]]"),
        }
        asks += 1;
        tokio::time::sleep(ASK_EVERY).await;
    }
}

async fn first_map(dialer: &Dialer, seeds: Vec<String>) -> Option<ClusterMap> {
    let mut calls = JoinSet::new();
    for seed in seeds {
        let dialer = dialer.clone();
        calls.spawn(async move {
            let answer = tokio::time::timeout(
                ANSWER_WITHIN,
                dialer.call(&seed, &codec::encode(&super::NodeCall::Map)),
            )
            .await
            .ok()?
            .ok()?;
            codec::decode::<Option<ClusterMap>>(&answer).ok()?
        });
    }
    while let Some(answer) = calls.join_next().await {
        if let Ok(Some(map)) = answer {
            return Some(map);
        }
    }
    None
}
