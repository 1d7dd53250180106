//! The node's state machine: what it holds, and what its host calls.

mod contacts;
mod currency;
mod heartbeats;
mod neighbours;
mod starting;
mod stop_note;
mod stopping;
mod waiting;

use std::collections::BTreeMap;

pub use self::starting::Bootstrap;
use self::stop_note::LastStop;
pub use self::stop_note::StopNote;
use super::bootstrap::BootstrapRequest;
use super::dates::Dates;
use super::disks::{Boot, BootId, LostData, Marks, Opinion};
use super::distances::Distances;
use super::io::{Action, Formed, Holding, NodeSettings, Phase, Record, Sample, Vitals};
use super::load::PeerLag;
use super::map::ClusterMap;
use super::monitor::Monitor;
use super::peer::Peer;
use super::receipts::Receipt;
use super::reconcile::shards_to_join;
use super::sleep::Sleeps;
use crate::calendar::Calendar;
use crate::geography::Geography;
use crate::health::{Condition, Health, Load, NodeHealth};
use crate::ids::{NodeId, Now, Region, Regions, ReplicaId, ShardId};
use crate::replica::Resumable;

/// How long a joining replica may hear no leader before others go ahead of it. That is far longer
/// than an election, or a wait for its turn to be admitted.
const LOST_AFTER_US: u64 = 20_000_000;

/// One node's view of the cluster, and of its own fitness to be in it.
pub struct Node {
    settings: NodeSettings,
    config_hash: u64,
    boot: Boot,
    /// The disk id was drawn by this process, so no older copy of the disk can exist.
    fresh: bool,
    started_us: u64,
    record: Record,
    /// A map that it was shown while it had none.
    hearsay: Option<ClusterMap>,
    /// By this time every node should have its map. One that is heard without it later is sent it.
    map_is_common_us: u64,
    phase: Phase,
    /// The regions in which a node of another cluster has answered.
    foreign: Regions,
    /// The operator has said that the disk is current. That holds for this process alone.
    is_disk_trusted: bool,
    /// The nodes whose data the operator has said, with that, to be lost for good.
    lost: Vec<LostData>,
    /// The shards whose replicas have yet to be told of the operator's word.
    to_trust: Vec<ShardId>,
    /// It is `None` once the note of the last clean stop has been dropped.
    last_stop: Option<LastStop>,
    resumable: BTreeMap<ShardId, Resumable>,
    /// When it began to leave.
    left_us: Option<u64>,
    /// By the wall clock at the last tick, [`NodeSettings::bootstrap_before_ms`] has yet to come.
    is_before_deadline: bool,
    /// Until then, the operator's request for a new cluster stands.
    bootstrap_until_us: u64,
    /// What the operator last asked for. It stands until that time.
    bootstrap_request: BootstrapRequest,
    lsn: u64,
    monitor: Monitor,
    /// What its heartbeats say.
    own_health: NodeHealth,
    /// Since when they have said that it [delays requests](NodeHealth::delays_requests).
    lagging_since_us: Option<u64>,
    /// Whether each local replica is a voter.
    held: BTreeMap<ShardId, bool>,
    /// The local replicas that are voters.
    seats: Vec<Holding>,
    /// When it last knew that it had not been removed. See [`currency`].
    seated_us: Option<u64>,
    /// Since when each local replica that knows of no leader has known of none.
    leaderless_since_us: BTreeMap<ShardId, u64>,
    /// The shards whose local replicas are doubted.
    doubted: Vec<ShardId>,
    /// The shards that have excused less than a whole minority, and could not resume after a stop.
    at_risk: Vec<ShardId>,
    /// Since when some local replica has known no leader, while its log bars a voter.
    fenced_in_since_us: Option<u64>,
    /// The voters that are missing, and without which a fenced one that is back cannot be let in.
    awaited_by_fence: Vec<ReplicaId>,
    /// The nodes that run on new disks, and have lost a majority of a leaderless shard's voters.
    emptied: Vec<NodeId>,
    peers: BTreeMap<NodeId, Peer>,
    distances: Distances,
    dates: Dates,
    sleeps: Sleeps,
    /// When the first bootstrap node was last found to have a new disk.
    first_node_since_us: u64,
    next_heartbeat_us: u64,
    /// How many rounds of heartbeats it has sent.
    rounds: usize,
    /// Peers have yet to hear of a change. They are told at the next tick from `next_news_us` on.
    has_news: bool,
    /// The same for a change that [few peers](Node::tell_close_peers) need to hear at once.
    has_minor_news: bool,
    next_news_us: u64,
    marks_unsaved: bool,
    next_save_us: u64,
}

impl Node {
    /// Starts a node. `saved` is the last [`Action::Save`], `lsn` the log's sequence number, and
    /// `random` fresh randomness.
    pub fn open(
        settings: NodeSettings,
        saved: Option<Record>,
        lsn: u64,
        random: [u64; 2],
        now_us: u64,
        out: &mut Vec<Action>,
    ) -> Node {
        let fresh = saved.is_none();
        let record = saved.unwrap_or(Record {
            disk: random[0],
            formed: None,
            has_bootstrapped: false,
            marks: Marks::default(),
            voter_of: Vec::new(),
        });
        let mut node = Node {
            config_hash: settings.bootstrap_config.hash(),
            doubted: settings.shards_on_disk.clone(),
            to_trust: Vec::new(),
            last_stop: None,
            resumable: BTreeMap::new(),
            monitor: Monitor::new(settings.heartbeat_us),
            settings,
            boot: Boot { id: random[1], disk: record.disk, lsn },
            fresh,
            started_us: now_us,
            phase: if record.formed.is_some() { Phase::Checking } else { Phase::Unformed },
            record,
            hearsay: None,
            map_is_common_us: 0,
            foreign: Regions::NONE,
            is_disk_trusted: false,
            lost: Vec::new(),
            left_us: None,
            is_before_deadline: false,
            bootstrap_until_us: 0,
            bootstrap_request: BootstrapRequest::default(),
            lsn,
            own_health: NodeHealth::default(),
            lagging_since_us: None,
            held: BTreeMap::new(),
            seats: Vec::new(),
            seated_us: None,
            leaderless_since_us: BTreeMap::new(),
            at_risk: Vec::new(),
            fenced_in_since_us: None,
            awaited_by_fence: Vec::new(),
            emptied: Vec::new(),
            peers: BTreeMap::new(),
            distances: Distances::default(),
            dates: Dates::new(),
            sleeps: Sleeps::default(),
            first_node_since_us: 0,
            next_heartbeat_us: now_us,
            rounds: 0,
            has_news: false,
            has_minor_news: false,
            next_news_us: now_us,
            marks_unsaved: false,
            next_save_us: now_us,
        };
        if node.phase == Phase::Unformed && lsn > 0 {
            node.stop(
                Action::SetAside(
                    "the log has entries, but the node's record of them is gone".into(),
                ),
                out,
            );
        } else if node.record.has_bootstrapped && lsn == 0 {
            node.stop(
                Action::SetAside("the log is empty, though this node has written to it".into()),
                out,
            );
        } else if fresh {
            node.save(out);
        } else {
            node.take_stop_note(out);
        }
        node
    }

    /// What identifies this run of the node.
    pub fn boot(&self) -> Boot {
        self.boot
    }

    /// The latest run that it has heard of each peer.
    pub fn boots_of_peers(&self) -> impl Iterator<Item = (NodeId, Boot)> {
        self.peers.iter().map(|(&node, peer)| (node, peer.boot))
    }

    /// How far it has got with starting.
    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// The newest cluster map that it knows, once it belongs to a cluster.
    pub fn map(&self) -> Option<&ClusterMap> {
        self.record.map()
    }

    /// The round trips between regions, as measured and as heard from peers.
    pub fn geography(&self) -> &Geography {
        &self.distances.geography
    }

    /// What this node and its peers say of themselves. A silent peer keeps its condition and load
    /// until it is back, but what it said of its links is forgotten.
    pub fn health(&self, now_us: u64) -> Health {
        let of_peer = |peer: &Peer| match self.monitor.is_recent(now_us, peer.heard_us) {
            true => peer.health.clone(),
            false => NodeHealth { unreachable: Vec::new(), ..peer.health.clone() },
        };
        let peers = self.peers.iter().map(|(&id, peer)| (id, of_peer(peer)));
        let mut health: Health =
            peers.chain([(self.settings.id, self.own_health.clone())]).collect();
        let nodes = self.map().into_iter().flat_map(ClusterMap::present);
        for node in nodes.filter(|node| !self.votes(node.region)) {
            health.note_gateway(node.id, node.region);
        }
        health
    }

    /// What this node waits for, beyond what distance explains. It is for the log.
    pub fn lag(&self) -> impl std::fmt::Debug {
        self.monitor.load_tracker.lag
    }

    fn judge_health(&mut self, now_us: u64) {
        let mut health = self.monitor.judge(now_us, self.targets());
        // Its leaders run no request without the date, so they must make way.
        if self.dates.is_lost(now_us) {
            health.condition = health.condition.max(Condition::Stalled);
        }
        // Links come and go all the time in a large cluster that is starting or overloaded.
        let major = |it: &NodeHealth| (it.condition, it.load, it.delays_requests());
        self.has_news |= major(&health) != major(&self.own_health);
        self.has_minor_news |= health != self.own_health;
        let since_us = self.lagging_since_us.unwrap_or(now_us);
        self.lagging_since_us = health.delays_requests().then_some(since_us);
        self.own_health = health;
    }

    /// Takes a reading of the machine's own clocks. Call this before each tick.
    pub fn handle_clocks(&mut self, clocks: Now) {
        self.is_before_deadline = clocks.wall_ms < self.settings.bootstrap_before_ms;
        // A node runs once the voters of its own shards have answered, and those may be few.
        self.dates.expected = self.active_peers();
        let (map, is_running) = (self.record.map(), self.phase == Phase::Running);
        let slept_us = self.sleeps.note(clocks);
        let clocks = Now { mono_us: clocks.awake_us(), slept_us: 0, ..clocks };
        if slept_us > 0 {
            let [slept_ms, lately_ms] =
                [slept_us, self.sleeps.lately_us(clocks.mono_us)].map(|us| us as i64 / 1000);
            self.has_news |= self.dates.note_sleep(clocks, slept_ms, lately_ms);
        }
        self.has_news |= self.dates.note_clocks(clocks, self.settings.id, map, is_running);
    }

    /// Whether the machine has slept since the last reading. If so, take another before any event.
    pub fn has_slept(&self, clocks: Now) -> bool {
        clocks.slept_us > self.sleeps.total_us()
    }

    /// What gives the cluster's date. The host must date its replicas and its gateway by this.
    pub fn calendar(&self) -> Calendar {
        Calendar { slept_ms: self.sleeps.total_us() as i64 / 1000, ..self.dates.calendar }
    }

    /// Takes what the host has just measured. Call this before each tick.
    pub fn handle_vitals(&mut self, now_us: u64, vitals: Vitals) {
        self.monitor.note_vitals(now_us, vitals);
    }

    /// Judges the node's load, and whether it is slow. Call this every [`Sample::EVERY_US`] while
    /// the node is running.
    pub fn handle_sample(&mut self, now_us: u64, sample: Sample) {
        let working = self.peers.values().filter(|peer| {
            self.monitor.is_recent(now_us, peer.heard_us)
                && peer.health.condition < Condition::Stalled
                && self.votes(peer.region)
        });
        let peers = Vec::from_iter(working.map(|peer| PeerLag {
            lag: peer.lag,
            is_slow: peer.health.condition == Condition::Slow,
            is_busy: peer.health.load > Load::Light,
        }));
        self.monitor.note_sample(now_us, sample, &peers);
        self.has_news |= self.monitor.load_tracker.has_just_fallen_behind();
    }

    fn is_up(&self, node: NodeId, now_us: u64) -> bool {
        let recent = |peer: &Peer| now_us < peer.heard_us + self.settings.down_after_us;
        node == self.settings.id || self.peers.get(&node).is_some_and(recent)
    }

    /// This node and those that it has heard lately.
    pub fn up(&self, now_us: u64) -> Vec<NodeId> {
        self.peers
            .keys()
            .copied()
            .chain([self.settings.id])
            .filter(|&node| self.is_up(node, now_us))
            .collect()
    }

    /// It is a voter of every shard that the map gives it, and that is at least one.
    pub fn is_caught_up(&self) -> bool {
        let mut owned =
            self.map().into_iter().flat_map(|map| map.shards_of(self.settings.id)).peekable();
        owned.peek().is_some() && owned.all(|shard| self.held.get(&shard) == Some(&true))
    }

    /// Peers that were last heard running on an old disk. The host drops all but their heartbeats.
    pub fn stale_peers(&self) -> impl Iterator<Item = (NodeId, BootId)> + '_ {
        let stale =
            self.peers.iter().filter(|(_, peer)| matches!(peer.opinion, Opinion::Stale { .. }));
        stale.map(|(&id, peer)| (id, peer.boot.id))
    }

    /// What the host must show each peer ahead of any message, from the next tick on.
    pub fn receipts(&self) -> impl Iterator<Item = (NodeId, Receipt)> + '_ {
        let marks = &self.record.marks;
        let heard = self.peers.iter().map(|(&node, peer)| (node, peer.boot.id, Some(peer.sent_us)));
        let unheard = marks.last_boots().filter(|(node, _)| !self.peers.contains_key(node));
        heard.chain(unheard.map(|(node, boot)| (node, boot, None))).map(|(node, boot, sent_us)| {
            (node, Receipt { boot, lsn: marks.reported_by(node, boot), sent_us })
        })
    }

    /// Call this every `settings::TICK_US` or more often, with the log's synced LSN.
    pub fn tick(&mut self, now_us: u64, lsn: u64, out: &mut Vec<Action>) {
        // A lost heartbeat would hold a starting node up.
        self.has_minor_news |= lsn > self.lsn || self.phase != Phase::Running;
        self.lsn = lsn;
        self.advance(now_us, out);
        if self.phase == Phase::Stopped {
            return;
        }
        self.judge_health(now_us);
        self.note_seat(now_us);
        let tells_news = (self.has_news || self.has_minor_news) && now_us >= self.next_news_us;
        if tells_news {
            self.next_news_us = now_us + self.settings.news_gap_us;
        }
        if tells_news && self.has_news || now_us >= self.next_heartbeat_us {
            self.broadcast(now_us, out);
        } else if tells_news {
            self.tell_close_peers(now_us, out);
        }
        if self.marks_unsaved && now_us >= self.next_save_us {
            self.next_save_us = now_us + self.settings.news_gap_us;
            self.marks_unsaved = false;
            out.push(Action::SaveInBackground(self.record.clone()));
        }
    }

    /// Call this every few ticks, with every replica on the disk, those just created included.
    pub fn handle_holdings(&mut self, now_us: u64, holdings: &[Holding], out: &mut Vec<Action>) {
        self.held = holdings.iter().map(|holding| (holding.shard, holding.is_voter)).collect();
        self.seats = holdings.iter().filter(|holding| holding.is_voter).cloned().collect();
        let since_us = |shard| self.leaderless_since_us.get(&shard).copied().unwrap_or(now_us);
        let leaderless = holdings.iter().filter(|holding| !holding.has_leader);
        self.leaderless_since_us = leaderless.map(|it| (it.shard, since_us(it.shard))).collect();
        // Until then no replica is open, so none can have become sure.
        if self.phase == Phase::Running {
            self.doubted = holdings.iter().filter(|it| it.is_doubted).map(|it| it.shard).collect();
            let resumable = |it: &Holding| Some((it.shard, it.resumable.clone()?));
            self.resumable = holdings.iter().filter_map(resumable).collect();
        }
        let at_risk =
            holdings.iter().filter(|it| it.excused < self.regions() / 2 && !it.could_resume);
        self.at_risk = at_risk.map(|it| it.shard).collect();
        self.note_fences(now_us, holdings);
        self.note_voting();
        let can_join =
            self.phase == Phase::Running && self.own_health.condition < Condition::Stalled;
        let Some(map) = self.map().filter(|_| can_join) else { return };
        // A neighbour that has not been heard yet must not be taken for dead.
        let mut neighbours = map.present().filter(|node| node.region == self.settings.region);
        let heard_all = neighbours.all(|node| self.is_up(node.id, now_us));
        if heard_all || now_us >= self.started_us + self.settings.grace_us {
            let serves = |shard| {
                self.peers.iter().any(|(&id, peer)| {
                    self.is_neighbour(id)
                        && self.is_up(id, now_us)
                        && peer.voter_of.contains(&shard)
                })
            };
            let is_up = |node| self.is_up(node, now_us);
            let seems_lost = |shard| {
                self.leaderless_since_us.get(&shard).is_some_and(|at| now_us >= at + LOST_AFTER_US)
            };
            let shards = shards_to_join(&self.settings, map, &self.held, serves, is_up, seems_lost);
            out.extend(shards.into_iter().map(Action::Join));
        }
    }

    /// Takes up a map that was read from the store, if it is newer. A node that has none takes only
    /// its addresses.
    pub fn handle_map(&mut self, now_us: u64, map: ClusterMap, out: &mut Vec<Action>) {
        if self.phase == Phase::Unformed {
            self.note_hearsay(map);
        } else if self.adopt_newer(map, out) {
            self.map_is_common_us = 0;
            self.broadcast(now_us, out);
        }
    }

    /// A link to `node` has come up.
    pub fn handle_connected(&mut self, now_us: u64, node: NodeId, out: &mut Vec<Action>) {
        self.send(now_us, node, out);
    }

    /// How many regions vote.
    fn regions(&self) -> usize {
        self.settings.bootstrap_config.regions.len()
    }

    /// The nodes of any other region count towards no majority, and neither do their clocks.
    fn votes(&self, region: Region) -> bool {
        usize::from(region) < self.regions()
    }

    fn is_neighbour(&self, node: NodeId) -> bool {
        self.map()
            .and_then(|map| map.node(node))
            .is_some_and(|node| node.region == self.settings.region)
    }

    fn adopt_newer(&mut self, map: ClusterMap, out: &mut Vec<Action>) -> bool {
        let is_older = |formed: &&mut Formed| {
            formed.map.cluster == map.cluster && formed.map.version < map.version
        };
        let Some(formed) = self.record.formed.as_mut().filter(is_older) else { return false };
        formed.map = map;
        out.push(Action::SaveInBackground(self.record.clone()));
        true
    }

    fn stop(&mut self, action: Action, out: &mut Vec<Action>) {
        self.phase = Phase::Stopped;
        out.push(action);
    }

    fn save(&mut self, out: &mut Vec<Action>) {
        self.marks_unsaved = false;
        out.push(Action::Save(self.record.clone()));
    }
}
