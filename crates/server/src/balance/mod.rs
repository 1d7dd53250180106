//! Moves shards off a node that stays much busier than the others of its region.
//!
//! One node watches for the whole cluster, and changes the map as an operator would. If two take
//! that role at once, only one's change is made. What it remembers is lost with it, which only
//! begins the watch again.

mod plan;

use std::collections::{BTreeMap, VecDeque};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_driver::Sent;
use onetrip_protocol::ids::{NodeId, Region, Regions, ShardId};
use onetrip_protocol::node::{ClusterMap, MemberState};
use onetrip_protocol::version::Version;

use self::plan::{Layout, Move, Room};
use crate::admin::{Asked, ClusterStatus, update_as_asked};
use crate::config::ClusterConfig;
use crate::node::{Answer, Question, Server, ask_each};

/// How many looks at the load `balance_after_s` is divided into.
const LOOKS: usize = 4;
/// What a request costs a node, in seconds of a thread. A costly one adds the time that it runs.
const REQUEST_SECONDS: f64 = 40e-6;
/// A region takes one step at a time for so many of its shards.
const SHARDS_FOR_A_STEP: usize = 32;
/// A shard that has moved stays for so many times `balance_after_s`.
const RESTS_FOR: u32 = 30;
const READ_SETTING_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Balancer {
    /// The shards' loads at the last looks.
    looks: VecDeque<Vec<f64>>,
    /// The regions whose shards have begun to move.
    under_way: Regions,
    resting_until: BTreeMap<(Region, ShardId), Instant>,
}

/// Runs for ever.
pub async fn keep_balancing(server: Arc<Server>) {
    let (mut balancer, mut looked_at) = (Balancer::default(), Instant::now());
    loop {
        tokio::time::sleep(READ_SETTING_EVERY).await;
        let after = Duration::from_secs(server.cluster_config().settings.balance_after_s);
        if after.is_zero() {
            balancer = Balancer::default();
        } else if looked_at.elapsed() >= after / LOOKS as u32 {
            looked_at = Instant::now();
            if let Err(error) = balancer.look(&server, after).await {
                tracing::info!("no shards were moved to even out the load: {error:#}");
            }
        }
    }
}

impl Balancer {
    async fn look(&mut self, server: &Server, after: Duration) -> anyhow::Result<()> {
        let Some(map) = server.node_state().map.clone().filter(|map| is_balancer(server, map))
        else {
            self.looks.clear();
            return Ok(());
        };
        // A busy node may well be late with one answer.
        let Some(loads) = measure(server, &map).await else { return Ok(()) };
        self.looks.push_back(loads);
        if self.looks.len() <= LOOKS {
            return Ok(());
        }
        self.looks.drain(..self.looks.len() - (LOOKS + 1));
        let Some(room) = measure_room(server, &map).await else { return Ok(()) };
        let moves = self.choose_moves(&map, &ClusterConfig::agreed_in(&map)?, room);
        if moves.is_empty() {
            return Ok(());
        }
        // The last moves must be over, and every node fit to give and to take a copy.
        let status = ClusterStatus::gather(server).await?;
        if !(status.serving && status.whole) {
            return Ok(());
        }
        let asked = Asked { sent: Sent::own_work(), seen_version: map.version };
        update_as_asked(server, asked, |map| ready(Ok(map.with_moves(&moves)))).await?;
        for (shard, to) in moves.iter().filter_map(|&(shard, to)| Some((shard, map.node(to)?))) {
            self.resting_until.insert((to.region, shard), Instant::now() + after * RESTS_FOR);
            tracing::info!(shard, to = to.name, "moving a shard, to even out the load");
        }
        Ok(())
    }

    fn choose_moves(
        &mut self,
        map: &ClusterMap,
        config: &ClusterConfig,
        mut room: Room,
    ) -> Vec<Move> {
        self.resting_until.retain(|_, until| Instant::now() < *until);
        // The median leaves out bursts, and a sample that was slow for want of a core.
        let lasting = Vec::from_iter((0..usize::from(map.shards())).map(|shard| {
            let mut loads = Vec::from_iter(self.looks.iter().map(|loads| loads[shard]));
            *loads.select_nth_unstable_by(LOOKS / 2, f64::total_cmp).1
        }));
        let mut moves = Vec::new();
        let was_under_way = std::mem::take(&mut self.under_way);
        for region in Regions::all(map.copies()).iter() {
            let (nodes, hosts) = (map.active_in(region), map.hosts_in(region));
            let layout =
                |loads: &Vec<f64>| Layout::new(nodes.clone(), hosts.clone(), loads.clone());
            let stays_uneven =
                || self.looks.iter().chain([&lasting]).all(|it| layout(it).is_uneven());
            if nodes.iter().any(|node| config.cordoned.contains(node))
                || !(was_under_way.contains(region) || stays_uneven())
            {
                continue;
            }
            let must_stay = |shard: ShardId| {
                config.pinned.contains(&(shard, hosts[usize::from(shard)]))
                    || self.resting_until.contains_key(&(region, shard))
            };
            let steps = hosts.len().div_ceil(SHARDS_FOR_A_STEP);
            let own = layout(&lasting).even_out(steps, &mut room, must_stay);
            if !own.is_empty() {
                self.under_way = self.under_way.with(region);
                moves.extend(own);
            }
        }
        moves
    }
}

/// The first node with data has that role, while no node is coming or going and there is a choice.
fn is_balancer(server: &Server, map: &ClusterMap) -> bool {
    server.version.has(Version::V0_7)
        && map.data_nodes().next().is_some_and(|first| first.id == server.id)
        && map.data_nodes().count() > map.copies()
        && map.data_nodes().all(|node| node.state == MemberState::Active)
}

/// By shard, in threads.
///
/// A shard's load counts for each of its replicas, wherever its leader is. Otherwise a node that
/// had shed its leaders would look idle, and be given the busiest shards.
async fn measure(server: &Server, map: &ClusterMap) -> Option<Vec<f64>> {
    let mut loads = vec![0.0; map.shards().into()];
    for answer in ask_data_nodes(server, map, Question::ShardLoads).await?.into_values() {
        let Answer::ShardLoads(own) = answer else { return None };
        for (shard, load) in own {
            *loads.get_mut(usize::from(shard))? += load.runs * REQUEST_SECONDS + load.seconds;
        }
    }
    Some(loads)
}

/// A shard counts as its largest replica.
async fn measure_room(server: &Server, map: &ClusterMap) -> Option<Room> {
    let mut room = Room::default();
    for (node, answer) in ask_data_nodes(server, map, Question::ShardSizes).await? {
        let Answer::ShardSizes { bytes, spare_bytes } = answer else { return None };
        room.spare_bytes.extend(spare_bytes.map(|spare| (node, spare)));
        for (shard, bytes) in bytes {
            let largest = room.shard_bytes.entry(shard.into()).or_default();
            *largest = bytes.max(*largest);
        }
    }
    Some(room)
}

/// `None` unless all of them answer.
async fn ask_data_nodes(
    server: &Server,
    map: &ClusterMap,
    question: Question,
) -> Option<BTreeMap<NodeId, Answer>> {
    let questions = map.data_nodes().map(|node| (node.id, question.clone())).collect();
    Some(ask_each(server, questions).await).filter(|it| it.len() == map.data_nodes().count())
}
