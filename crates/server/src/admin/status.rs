//! The whole cluster, pieced together from its nodes' reports. This is the JSON of `status --json`.

use std::collections::BTreeMap;

use anyhow::Context;
use onetrip_driver::Histogram;
use onetrip_protocol::geography::Geography;
use onetrip_protocol::health::{Condition, NodeHealth};
use onetrip_protocol::ids::{Index, NodeId, Region, Regions, ReplicaId, ShardId, Term, majority};
use onetrip_protocol::node::{ClusterMap, Member, MemberState, Phase};
use onetrip_protocol::replica::Counters;
use onetrip_protocol::settings::{LocalReads, WritePath};
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};

use super::survival::{Uncounted, dependable_voters};
use crate::node::recent::{self, Requests};
use crate::node::{Answer, FullDisks, NodeReport, Question, Server, ask_all};
use crate::places::Survival;
use crate::shards::ReplicaStatus;

#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster: String,
    pub map_version: u64,
    /// The version whose forms the nodes write.
    #[serde(default)]
    pub active_version: Version,
    /// The oldest version that a node may run.
    #[serde(default)]
    pub required_version: Version,
    /// Every node is upgraded, and the stored map has shown that finalizing has not begun.
    #[serde(default)]
    pub can_go_back: bool,
    /// The node that was asked. All the rest is what it knows or could find out.
    pub seen_from: String,
    /// It has heard from a majority of the voting regions, which may include its own.
    pub has_majority: bool,
    /// No node that it heard from has a later map.
    pub has_newest_map: bool,
    pub write_path: WritePath,
    #[serde(default)]
    pub local_reads: LocalReads,
    /// For how long a send under ONCE may be repeated.
    pub once_ttl_s: u64,
    /// A restore keeps users out of some shard.
    pub restoring: bool,
    /// These three hold if they hold for every shard, and the first only if it is not `restoring`.
    pub serving: bool,
    pub whole: bool,
    pub settled: bool,
    /// Any one region's nodes may be restarted now, even if another region is down.
    #[serde(default)]
    pub restartable: bool,
    /// As things are now, with nodes down or behind. A node of 0.5.0 does not say.
    #[serde(default)]
    pub survives: Option<Survival>,
    pub writes: Writes,
    /// The requests of the last `recent_s` seconds, over the running gateways.
    pub recent: Requests,
    pub recent_s: u64,
    /// The same for the last few minutes, in steps of `history_step_s`, oldest first.
    pub history: Vec<HistoryStep>,
    pub history_step_s: u64,
    pub unordered_writes: usize,
    pub elections: u64,
    pub regions: Vec<RegionStatus>,
    pub nodes: Vec<NodeStatus>,
    pub shards: Vec<ShardStatus>,
    #[serde(default)]
    pub lossy_links: Vec<LossyLinkStatus>,
    /// The pairs of running nodes that do not reach each other.
    #[serde(default)]
    pub links_down: Vec<[String; 2]>,
    /// The upper ends of the buckets of `write_latency`, which has one more for the rest.
    pub latency_bounds_ms: Vec<u64>,
}

/// By the path that completed them, since each gateway started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Writes {
    pub fast: u64,
    pub ordered: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HistoryStep {
    /// In seconds since 1970, by each node's own clock.
    pub until_s: u64,
    pub requests: Requests,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RegionStatus {
    pub name: String,
    /// It holds no data, and counts towards no majority.
    #[serde(default)]
    pub gateways_only: bool,
    /// The round trip to the nearest majority, below which no write can be acknowledged.
    pub floor_ms: Option<f64>,
    pub round_trips_ms: Vec<Option<f64>>,
    pub write_latency: Vec<u64>,
}

/// One direction of a link that has lately lost packets.
#[derive(Debug, Serialize, Deserialize)]
pub struct LossyLinkStatus {
    pub from: String,
    pub to: String,
    pub lost_percent: f64,
    pub on_quic: bool,
    /// Leaders and witnesses keep off it where another way is quicker.
    pub avoided: bool,
}

/// For a node that is down, the counts are zero.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    #[serde(default)]
    pub place: String,
    pub peer: String,
    pub up: bool,
    /// One of: running, starting, slow, stalled, leaving, draining, down.
    pub state: String,
    /// It should lead nothing.
    #[serde(default)]
    pub cordoned: bool,
    /// Why it is still starting.
    pub waiting_for: Option<String>,
    /// How its config disagrees with the cluster's users or settings.
    pub config_problem: Option<String>,
    #[serde(default)]
    pub disk_nearly_full: bool,
    /// How far its wall clock is ahead of the majority's: zero if it is right, and absent if the
    /// node does not know the date.
    pub clock_error_ms: Option<i64>,
    pub version: String,
    /// The shards that the map gives it, and how many of those it is a voter of by now.
    pub owns: usize,
    pub holds: usize,
    pub leads: usize,
    pub witness_records: usize,
    pub witness_bytes: usize,
    pub unordered_writes: usize,
    pub elections: u64,
    pub recovered_writes: u64,
    pub executed_writes: u64,
    pub repeated_writes: u64,
    pub witness_accepts: u64,
    pub witness_conflicts: u64,
    pub witness_full: u64,
    pub refused_full: u64,
    pub writes: Writes,
    /// Since its gateway started, and in the last `recent_s` seconds.
    pub requests: Requests,
    pub recent: Requests,
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub memory_budget_bytes: usize,
    pub disk_bytes_used: u64,
    pub disk_bytes_written: u64,
    pub wan_bytes_sent: u64,
    pub snapshot_bytes_received: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub leader: Option<String>,
    pub region: Option<String>,
    pub term: Term,
    pub serving: bool,
    /// The nodes that the map gives it to.
    pub owners: Vec<String>,
    /// Those of them to which an operator has moved it.
    #[serde(default)]
    pub pinned_to: Vec<String>,
    /// If it serves: the nodes of its voters, and of the replicas that are coming or going.
    pub needs: Vec<String>,
    /// It would go on serving after the loss of any minority of regions: it needs only its voters,
    /// and they are working, caught up, not short of room, and on the nodes that the map gives it
    /// to.
    pub whole: bool,
    /// That of some voter is.
    #[serde(default)]
    pub disk_nearly_full: bool,
    /// It would serve again by itself after a restart of any one voter, and none is restarting.
    #[serde(default)]
    pub restartable: bool,
    /// Its leader has no wish to move, to rename witnesses or to change members.
    pub settled: bool,
    /// Entries that the leader has logged and not yet committed.
    pub lag: Index,
    pub unordered_writes: usize,
    pub hot_key: Option<String>,
    /// As the leader has them.
    pub voters: Vec<VoterStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VoterStatus {
    pub node: String,
    #[serde(with = "as_number")]
    pub replica: ReplicaId,
    /// Absent unless that very replica is running.
    pub committed: Option<Index>,
}

/// A [`ReplicaId`] would otherwise show as its eight bytes.
mod as_number {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::ReplicaId;

    pub fn serialize<S: Serializer>(id: &ReplicaId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(id.0)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ReplicaId, D::Error> {
        u64::deserialize(deserializer).map(ReplicaId)
    }
}

type Reports = BTreeMap<NodeId, Box<NodeReport>>;

pub fn floor_us(geography: &Geography, from: Region, regions: usize) -> Option<u32> {
    let mut round_trips: Vec<u32> =
        Regions::all(regions).iter().filter_map(|to| geography.rtt_us(from, to)).collect();
    round_trips.sort_unstable();
    round_trips.get(majority(regions) - 1).copied()
}

/// Leaves out steps that have not ended by the clock of the node `asked`, so that no wrong clock
/// stretches the graph.
fn history(reports: &Reports, asked: NodeId) -> Vec<HistoryStep> {
    let mut steps = BTreeMap::<u64, Vec<Requests>>::new();
    for &(until_s, requests) in reports.values().flat_map(|report| &report.history) {
        steps.entry(until_s).or_default().push(requests);
    }
    let now_s =
        reports.get(&asked).and_then(|own| own.history.last()).map_or(u64::MAX, |last| last.0);
    let step = |(&until_s, all): (_, &Vec<Requests>)| HistoryStep {
        until_s,
        requests: all.iter().copied().sum(),
    };
    steps.range(..=now_s).map(step).collect()
}

impl ClusterStatus {
    pub async fn gather(server: &Server) -> anyhow::Result<ClusterStatus> {
        let node_state = server.node_state();
        let map = node_state.map.as_ref().context("this node has not joined its cluster yet")?;
        let (answers, uncounted) =
            tokio::join!(ask_all(server, Question::Report), Uncounted::ask(server));
        let reports: Reports = answers
            .into_iter()
            .filter_map(|(node, answer)| {
                if let Answer::Report(report) = answer { Some((node, report)) } else { None }
            })
            .collect();
        let mut by_shard = vec![Vec::new(); map.shards().into()];
        for replica in reports.values().flat_map(|report| &report.replicas) {
            by_shard
                .get_mut(usize::from(replica.shard))
                .into_iter()
                .for_each(|replicas| replicas.push(replica));
        }
        let mut shards: Vec<_> = (0..)
            .zip(&by_shard)
            .map(|(shard, all)| {
                ShardStatus::new(map, &node_state.up, shard, all).given_disks(&server.full_disks)
            })
            .collect();
        let config = server.cluster_config();
        for &(shard, node) in config.pinned.iter().filter(|it| map.owners(it.0).contains(&it.1)) {
            shards[usize::from(shard)].pinned_to.extend(map.node(node).map(|it| it.name.clone()));
        }
        let can_work = |node| {
            reports.get(&node).is_some_and(|report| report.condition < Condition::Stalled)
                && !server.full_disks.is_nearly_full(node)
        };
        let voters =
            by_shard.iter().flat_map(|all| dependable_voters(map, all, &uncounted, can_work));
        let reaches = |a, b| node_state.health.reaches(a, b) || uncounted.hear_each_other(a, b);
        let survives = Some(Survival::of(map, &config.places, voters, reaches));
        let running = || map.present().filter(|node| reports.contains_key(&node.id));
        let links = running().flat_map(|a| running().filter(|b| a.id < b.id).map(move |b| [a, b]));
        let links_down = links.filter(|[a, b]| !reaches(a.id, b.id));
        let describe = |node: &Member| NodeStatus {
            place: config.places.of(map, node).into(),
            disk_nearly_full: server.full_disks.is_nearly_full(node.id),
            cordoned: config.cordoned.contains(&node.id),
            ..NodeStatus::new(map, node, &reports, &shards, server.node_state().health.of(node.id))
        };
        let nodes: Vec<_> = map.present().map(describe).collect();
        let restoring = reports.values().any(|report| report.is_restoring);
        let lossy_links = server.lossy_links.all().into_iter().filter_map(|(from, link)| {
            Some(LossyLinkStatus {
                from: map.node(from)?.name.clone(),
                to: map.node(link.to)?.name.clone(),
                lost_percent: f64::from(link.lost_per_million) / 1e4,
                on_quic: link.is_on_quic,
                avoided: link.wait.is_some(),
            })
        });
        Ok(ClusterStatus {
            lossy_links: lossy_links.collect(),
            links_down: links_down.map(|ends| ends.map(|node| node.name.clone())).collect(),
            cluster: format!("{:016x}", map.cluster),
            map_version: map.version,
            active_version: config.versions.active,
            required_version: config.versions.required,
            can_go_back: false,
            seen_from: server.config.name.clone(),
            has_majority: map.is_majority(reports.keys().copied()),
            has_newest_map: reports.values().all(|report| report.map_version <= map.version),
            write_path: server.cluster_config().settings.write_path,
            local_reads: server.cluster_config().settings.local_reads,
            once_ttl_s: server.cluster_config().settings.once_ttl_s,
            restoring,
            serving: !restoring && shards.iter().all(|shard| shard.serving),
            whole: shards.iter().all(|shard| shard.whole),
            settled: shards.iter().all(|shard| shard.settled),
            restartable: shards.iter().all(|shard| shard.restartable),
            survives,
            writes: Writes {
                fast: nodes.iter().map(|node| node.writes.fast).sum(),
                ordered: nodes.iter().map(|node| node.writes.ordered).sum(),
            },
            recent: nodes.iter().map(|node| node.recent).sum(),
            recent_s: recent::WINDOW_S,
            history: history(&reports, server.id),
            history_step_s: recent::STEP_S,
            unordered_writes: shards.iter().map(|shard| shard.unordered_writes).sum(),
            elections: nodes.iter().map(|node| node.elections).sum(),
            regions: map
                .open_regions()
                .map(|(region, _)| RegionStatus::new(map, region, &node_state.geography, &reports))
                .collect(),
            nodes,
            shards,
            latency_bounds_ms: Histogram::BOUNDS_MS.into(),
        })
    }

    /// How many regions hold the data.
    pub fn copies(&self) -> usize {
        self.regions.iter().filter(|region| !region.gateways_only).count()
    }

    /// Whether the node of this name is in a region with only gateways.
    pub fn is_gateway(&self, name: &str) -> bool {
        let region = self.nodes.iter().find(|node| node.name == name).map(|node| &node.region);
        self.regions.iter().any(|it| it.gateways_only && Some(&it.name) == region)
    }

    /// Whether what it says of other nodes is likely to be so.
    pub fn is_trustworthy(&self) -> bool {
        self.has_majority && self.has_newest_map
    }

    /// If it is not, why not.
    pub fn caveat(&self) -> Option<String> {
        let why = match self.has_majority {
            false => "reaches no majority of regions",
            true => "has an old map of the cluster",
        };
        (!self.is_trustworthy()).then(|| {
            format!(
                "this is only the view of {}, which {why}; other nodes may see more, so give --at \
                 one of each region",
                self.seen_from
            )
        })
    }

    /// Every node is upgraded, and this one has heard of no finalizing.
    pub fn awaits_finalizing(&self) -> bool {
        self.required_version != Version::NEWEST
            && self.nodes.iter().all(|node| node.runs(Version::NEWEST))
    }

    /// What the operator should do next, if an upgrade is under way.
    pub fn next_upgrade_step(&self) -> Option<&'static str> {
        if self.active_version == Version::NEWEST {
            None
        } else if self.required_version == Version::NEWEST {
            Some("finalizing was interrupted; run `onetrip upgrade --finalize` again")
        } else if self.can_go_back {
            Some("every node is upgraded, and can go back until `onetrip upgrade --finalize`")
        } else if self.awaits_finalizing() {
            Some(
                "every node is upgraded, but it is not known whether finalizing has begun; ask again",
            )
        } else {
            Some("once every node runs the new program, run `onetrip upgrade --finalize`")
        }
    }

    /// Those that need `node`, or have no leader to say otherwise.
    pub fn shards_that_may_need(&self, node: &str) -> usize {
        let shards = if self.is_gateway(node) { &[] } else { &self.shards[..] };
        shards.iter().filter(|shard| shard.may_need(node)).count()
    }

    /// Those that the map gives to the node of this name, and that it does not hold yet, or holds
    /// while the neighbour that it replaces is still needed.
    pub fn shards_on_their_way_to(&self, name: &str) -> Vec<ShardId> {
        let Some(node) = self.nodes.iter().find(|node| node.name == name) else {
            return Vec::new();
        };
        let neighbours =
            || self.nodes.iter().filter(|other| other.region == node.region && other.name != name);
        let is_on_its_way = |shard: &&ShardStatus| {
            !shard.voters.iter().any(|voter| voter.node == name && voter.committed.is_some())
                || neighbours().any(|other| shard.may_need(&other.name))
        };
        let owned = self.shards.iter().filter(|shard| shard.owners.contains(&node.name));
        owned.filter(is_on_its_way).map(|shard| shard.shard).collect()
    }
}

impl RegionStatus {
    fn new(
        map: &ClusterMap,
        region: Region,
        geography: &Geography,
        reports: &Reports,
    ) -> RegionStatus {
        let millis = |us: u32| f64::from(us / 100) / 10.0;
        let mut write_latency = vec![0; Histogram::BOUNDS_MS.len() + 1];
        for report in map
            .present()
            .filter(|node| node.region == region)
            .filter_map(|node| reports.get(&node.id))
        {
            for histogram in [&report.gateway.fast_writes, &report.gateway.ordered_writes] {
                write_latency
                    .iter_mut()
                    .zip(&histogram.buckets)
                    .for_each(|(total, count)| *total += count);
            }
        }
        let others = map.open_regions().map(|other| other.0);
        RegionStatus {
            name: map.regions[usize::from(region)].clone(),
            gateways_only: !map.has_data(region),
            floor_ms: floor_us(geography, region, map.copies()).map(millis),
            round_trips_ms: others
                .map(|other| geography.rtt_us(region, other).map(millis))
                .collect(),
            write_latency,
        }
    }
}

impl NodeStatus {
    /// It is up, with a program that is at least that new.
    pub fn runs(&self, version: Version) -> bool {
        version.is_known_to(&self.version)
    }

    fn new(
        map: &ClusterMap,
        member: &Member,
        reports: &Reports,
        shards: &[ShardStatus],
        health: &NodeHealth,
    ) -> NodeStatus {
        let listed = NodeStatus {
            name: member.name.clone(),
            region: map.regions[usize::from(member.region)].clone(),
            peer: member.address.clone(),
            state: "down".into(),
            owns: map.shards_of(member.id).count(),
            ..NodeStatus::default()
        };
        let Some(report) = reports.get(&member.id) else { return listed };
        // A replica may not have heard that it has been replaced, so its own word comes second.
        let holds = |&shard: &ShardId| {
            let ShardStatus { leader, voters, .. } = &shards[usize::from(shard)];
            report.replicas.iter().any(|replica| {
                replica.shard == shard
                    && is_running_voter(replica)
                    && (leader.is_none() || voters.iter().any(|voter| voter.replica == replica.id))
            })
        };
        let statuses = || report.replicas.iter().map(|replica| &replica.status);
        let total =
            |count: fn(&Counters) -> u64| statuses().map(|status| count(&status.counters)).sum();
        let is_slow = report.condition == Condition::Slow || health.delays_requests();
        let state = match (report.phase, member.state) {
            _ if report.condition == Condition::Leaving => "leaving",
            _ if report.condition == Condition::Stalled => "stalled",
            (Phase::Running, MemberState::Active) if is_slow => "slow",
            (Phase::Running, MemberState::Active) => "running",
            (Phase::Running, _) => "draining",
            _ => "starting",
        };
        NodeStatus {
            up: true,
            state: state.into(),
            config_problem: report.config_problem.clone(),
            waiting_for: report.waiting_for.clone(),
            clock_error_ms: report.clock_error_ms,
            version: report.version.clone(),
            holds: map.shards_of(member.id).filter(holds).count(),
            leads: shards
                .iter()
                .filter(|shard| shard.leader.as_ref() == Some(&member.name))
                .count(),
            witness_records: statuses().map(|status| status.witness_records).sum(),
            witness_bytes: statuses().map(|status| status.witness_bytes).sum(),
            unordered_writes: statuses().map(|status| status.unordered_writes).sum(),
            elections: total(|counters| counters.elections_won),
            recovered_writes: total(|counters| counters.recovered_writes),
            executed_writes: total(|counters| counters.executed_writes),
            repeated_writes: total(|counters| counters.repeated_writes),
            witness_accepts: total(|counters| counters.witness_accepts),
            witness_conflicts: total(|counters| counters.witness_conflicts),
            witness_full: total(|counters| counters.witness_full),
            refused_full: total(|counters| counters.refused_full),
            writes: Writes {
                fast: report.gateway.fast_writes.count(),
                ordered: report.gateway.ordered_writes.count(),
            },
            requests: Requests::of(&report.gateway),
            recent: report.recent,
            cpu_seconds: report.usage.cpu_seconds,
            memory_budget_bytes: report.memory_budget_bytes,
            rss_bytes: report.usage.rss_bytes,
            disk_bytes_used: report.disk.log_bytes + report.disk.store_bytes,
            disk_bytes_written: report.disk.log_bytes_written + report.disk.store_bytes_written,
            wan_bytes_sent: report.traffic.wan_sent_bytes,
            snapshot_bytes_received: report
                .replicas
                .iter()
                .map(|replica| replica.snapshot_bytes_received)
                .sum(),
            ..listed
        }
    }
}

fn is_running_voter(replica: &ReplicaStatus) -> bool {
    replica.status.is_voter && !replica.status.is_doubted
}

impl ShardStatus {
    /// A voter whose disk is nearly full does not count towards the majority that writes need.
    fn given_disks(mut self, disks: &FullDisks) -> ShardStatus {
        let has_room = |voter: &VoterStatus| !disks.is_nearly_full(voter.replica.node());
        if !self.voters.iter().all(has_room) {
            let able = self.voters.iter().filter(|it| it.committed.is_some() && has_room(it));
            self.restartable &= able.count() > majority(self.voters.len());
            (self.whole, self.disk_nearly_full) = (false, true);
        }
        self
    }

    fn may_need(&self, node: &str) -> bool {
        !self.serving || self.needs.iter().any(|needed| needed == node)
    }

    fn new(
        map: &ClusterMap,
        up: &[NodeId],
        shard: ShardId,
        replicas: &[&ReplicaStatus],
    ) -> ShardStatus {
        let owners = map.owners(shard).iter().filter_map(|&node| map.node(node));
        let owners = owners.map(|node| node.name.clone()).collect();
        let leaders = replicas.iter().filter(|replica| replica.status.is_leader);
        let Some(leader) = leaders.max_by_key(|replica| replica.status.term) else {
            return ShardStatus { shard, owners, ..ShardStatus::default() };
        };
        // The leader may have a newer map than this node.
        let name = |id: ReplicaId| {
            map.node(id.node()).map_or(format!("node {}", id.node()), |node| node.name.clone())
        };
        let voter = |&replica: &ReplicaId| {
            let running = replicas.iter().find(|it| it.id == replica && is_running_voter(it));
            VoterStatus {
                node: name(replica),
                replica,
                committed: running.map(|other| other.status.committed),
            }
        };
        let status = &leader.status;
        let voters: Vec<_> = status.voters.iter().map(voter).collect();
        let is_in_place = |voter: &VoterStatus| {
            voter.committed.is_some() && map.owners(shard).contains(&voter.replica.node())
        };
        // The leader takes a moment to notice that a voter has gone, or that the map is new.
        let whole = status.is_whole && voters.iter().all(is_in_place);
        let is_restarting =
            |voter: &VoterStatus| voter.committed.is_none() && up.contains(&voter.replica.node());
        ShardStatus {
            shard,
            leader: Some(name(leader.id)),
            region: map.regions.get(usize::from(leader.id.region())).cloned(),
            term: status.term,
            serving: status.serving,
            owners,
            pinned_to: Vec::new(),
            needs: status.needed.iter().copied().map(name).collect(),
            whole,
            disk_nearly_full: false,
            restartable: whole || status.bears_restart && !voters.iter().any(is_restarting),
            settled: status.settled,
            lag: status.last_index.saturating_sub(status.committed),
            unordered_writes: status.unordered_writes,
            hot_key: status.hot_key.clone(),
            voters,
        }
    }
}
