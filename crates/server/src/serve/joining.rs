//! How a node that is added to a running cluster learns its id.
//!
//! A node that the config lists in `nodes` has its position there as its id. Any other gets one
//! only when an operator puts it in the cluster map, and until then it cannot open links of its
//! own.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::ensure;
use onetrip_commands::Reply;
use onetrip_gateway::{Starting, Users};
use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{ClusterMap, Member};
use onetrip_transport::{BoxFuture, Dialer, Security, listen_before_joining};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::config::{ClusterConfig, Config};
use crate::node::{NodeCall, NodeMessage};

/// What the Redis and HTTP ports say meanwhile.
pub const WAITING: &str = "it waits for `onetrip node add`";

/// What the Redis port has to say until the node has its id.
pub struct Unlisted;

impl Starting for Unlisted {
    fn users(&self) -> Option<&Users> {
        None
    }

    fn waiting_for(&self) -> String {
        WAITING.into()
    }

    fn bootstrap(&self, _: &[bytes::Bytes]) -> BoxFuture<Reply> {
        let why = "ERR this node is not in `nodes`; ask one that is";
        Box::pin(async move { Reply::error(why) })
    }
}

const ASK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const ASKS_BETWEEN_HINTS: u32 = 40;

/// Waits until an operator has put this node in the cluster map. It asks for the map, and also
/// listens for it on the peer port, since every node that its config names may be gone.
pub async fn learn_id(
    config: &Config,
    security: &Security,
    peer: &TcpListener,
) -> anyhow::Result<(NodeId, ClusterMap)> {
    let (heard, mut maps) = mpsc::channel(1);
    let name = config.name.clone();
    let hear = move |message: &[u8]| {
        if let Ok(NodeMessage::Heartbeat(heartbeat)) = codec::decode(message)
            && let Some(map) = heartbeat.into_map().filter(|map| listed(map, &name).is_some())
        {
            let _ = heard.try_send(map);
        }
    };
    let map = tokio::select! {
        map = ask_until_listed(config, security) => map,
        Some(map) = maps.recv() => map,
        error = listen_before_joining(peer, config.region(), security, hear) => {
            return Err(error.into());
        }
    };
    let node = listed(&map, &config.name).expect("only such a map is taken");
    ensure!(
        map.copies() == config.regions.len()
            && map.shards() == config.shards()
            && is_where_its_config_says(config, &map, node),
        "the cluster has regions = {:?}, shards = {} and {} in {}; make this config agree",
        map.voting_regions(),
        map.shards(),
        node.name,
        map.regions[usize::from(node.region)]
    );
    Ok((node.id, map))
}

/// A region or a place that the cluster has gained is in no config's list, so nothing can tell what
/// name it once had. Such a name is wrong only if it now is another region's.
fn is_where_its_config_says(config: &Config, map: &ClusterMap, node: &Member) -> bool {
    let (name, possible) = (config.region_name(), config.possible_regions());
    let places = ClusterConfig::decode(&map.config).unwrap_or_default().places;
    possible.contains(node.region)
        || map.region_named(name) == Some(node.region)
        || places.of(map, node) == name
        || possible.is_empty() && (!map.has_data(node.region) || map.region_named(name).is_none())
}

/// By name: those who dial this address may mean a node that had it before.
fn listed<'a>(map: &'a ClusterMap, name: &str) -> Option<&'a Member> {
    map.present().find(|node| node.name == name)
}

async fn ask_until_listed(config: &Config, security: &Security) -> ClusterMap {
    let dialer = Dialer::member(None, None, config.region(), security);
    let (name, region) = (&config.name, config.region_name());
    let mut asks = 0;
    loop {
        match first_map(&dialer, config.seeds()).await {
            Some(map) if listed(&map, name).is_some() => return map,
            _ if asks % ASKS_BETWEEN_HINTS != 0 => {}
            Some(map)
                if config.possible_regions().is_empty()
                    && let Err(unknown) = map.known_region(region) =>
            {
                tracing::warn!(
                    "{unknown}. Correct `region`, or open it with `onetrip region add {region} \
                     --gateways-only`, or move a region here with `onetrip region move`"
                )
            }
            Some(_) => {
                tracing::info!(
                    "waiting for `onetrip node add {name} --region {region} --peer HOST:PORT`"
                )
            }
            None => {
                tracing::warn!("no answer from the cluster at any address in `join` or [[nodes]]")
            }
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
                dialer.call(&seed, &codec::encode(&NodeCall::Map)),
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
