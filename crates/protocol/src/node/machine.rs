//! The node's state machine.

use std::collections::BTreeMap;

use super::disks::{Boot, BootId, Check, Marks, Opinion};
use super::distances::Distances;
use super::founding::{Charter, Genesis};
use super::io::{Action, Formed, Heartbeat, Holding, NodeSettings, Phase, Record};
use super::map::ClusterMap;
use super::peer::Peer;
use super::reconcile::shards_to_join;
use crate::geography::Geography;
use crate::ids::{MAX_REGIONS, NodeId, ShardId};

/// Between heartbeats while starting, when a lost one holds the node up.
const STARTING_HEARTBEAT_US: u64 = 100_000;

pub struct Node {
    settings: NodeSettings,
    charter_hash: u64,
    boot: Boot,
    /// The disk id was drawn by this process, so no older copy of the disk can exist.
    fresh: bool,
    started_us: u64,
    record: Record,
    phase: Phase,
    check: Check,
    stamp: u64,
    leaving: bool,
    /// Whether each local replica is a voter.
    held: BTreeMap<ShardId, bool>,
    peers: BTreeMap<NodeId, Peer>,
    distances: Distances,
    /// When the first founder was last found to have a new disk.
    first_founder_since_us: u64,
    next_heartbeat_us: u64,
    /// Peers have yet to hear of a change. They are told at the next tick from `next_news_us` on.
    has_news: bool,
    next_news_us: u64,
    marks_unsaved: bool,
    next_save_us: u64,
}

impl Node {
    /// `saved` is the last [`Action::Save`], `stamp` the log's, and `random` fresh randomness.
    pub fn open(
        settings: NodeSettings,
        saved: Option<Record>,
        stamp: u64,
        random: [u64; 2],
        now_us: u64,
        out: &mut Vec<Action>,
    ) -> Node {
        let fresh = saved.is_none();
        let record = saved.unwrap_or(Record {
            disk: random[0],
            formed: None,
            founded: false,
            marks: Marks::default(),
        });
        let mut node = Node {
            charter_hash: settings.charter.hash(),
            settings,
            boot: Boot { id: random[1], disk: record.disk, stamp },
            fresh,
            started_us: now_us,
            phase: if record.formed.is_some() { Phase::Checking } else { Phase::Unformed },
            record,
            check: Check::default(),
            stamp,
            leaving: false,
            held: BTreeMap::new(),
            peers: BTreeMap::new(),
            distances: Distances::default(),
            first_founder_since_us: 0,
            next_heartbeat_us: now_us,
            has_news: false,
            next_news_us: now_us,
            marks_unsaved: false,
            next_save_us: now_us,
        };
        if node.phase == Phase::Unformed && stamp > 0 {
            node.stop(
                Action::SetAside("the log has entries, but the node's record of them is gone".into()),
                out,
            );
        } else if node.record.founded && stamp == 0 {
            node.stop(Action::SetAside("the log is empty, though this node has written to it".into()), out);
        } else if fresh {
            node.save(out);
        }
        node
    }

    pub fn boot(&self) -> Boot {
        self.boot
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn map(&self) -> Option<&ClusterMap> {
        self.record.map()
    }

    pub fn geography(&self) -> &Geography {
        &self.distances.geography
    }

    /// The nodes that are shutting down, perhaps this one. They stay listed until they are back.
    pub fn leaving(&self) -> Vec<NodeId> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.leaving).map(|(&id, _)| id);
        peers.chain(self.leaving.then_some(self.settings.id)).collect()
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
        let mut owned = self.map().into_iter().flat_map(|map| map.shards_of(self.settings.id)).peekable();
        owned.peek().is_some() && owned.all(|shard| self.held.get(&shard) == Some(&true))
    }

    /// Peers that were last heard running on an old disk. The host drops all but their heartbeats.
    pub fn stale_peers(&self) -> impl Iterator<Item = (NodeId, BootId)> + '_ {
        let stale = self.peers.iter().filter(|(_, peer)| matches!(peer.opinion, Opinion::Stale { .. }));
        stale.map(|(&id, peer)| (id, peer.boot.id))
    }

    /// Why the node is not running yet, for the operator.
    pub fn waiting_for(&self) -> Option<String> {
        if matches!(self.phase, Phase::Running | Phase::Stopped) {
            return None;
        }
        let targets = self.targets();
        let names = |wanted: &dyn Fn(Option<&Peer>) -> bool| {
            let members = self.map().map_or(&self.settings.charter.founders, |map| &map.nodes);
            let others = members.iter().filter(|node| targets.contains(&node.id));
            let found: Vec<_> =
                others.filter(|node| wanted(self.peers.get(&node.id))).map(|node| &*node.name).collect();
            found.join(", ")
        };
        let silent = names(&|peer| peer.is_none_or(|peer| !peer.has_answered));
        let differing = names(&|peer| peer.is_some_and(|peer| peer.charter != self.charter_hash));
        let lost = names(&|peer| peer.is_some_and(|peer| peer.phase == Phase::Unformed && !peer.may_found));
        Some(if self.phase == Phase::Checking {
            format!("peers must confirm that this disk is current; no answer from: {silent}")
        } else if !differing.is_empty() {
            format!("`regions`, `shards` or `[[nodes]]` differ between this config and that of: {differing}")
        } else if self.settings.has_lost_data || !lost.is_empty() {
            "data has been set aside, so this is no new cluster, yet no node that knows the old one answers"
                .into()
        } else {
            format!(
                "it knows of no cluster, and a new one needs every founding node; no answer from: {silent}"
            )
        })
    }

    /// Call this every `settings::TICK_US` or more often, with the log's synced stamp.
    pub fn tick(&mut self, now_us: u64, stamp: u64, out: &mut Vec<Action>) {
        self.has_news |= stamp > self.stamp;
        self.stamp = stamp;
        self.advance(now_us, out);
        if self.phase == Phase::Stopped {
            return;
        }
        if self.has_news && now_us >= self.next_news_us {
            self.next_news_us = now_us + self.settings.news_gap_us;
            self.broadcast(now_us, out);
        } else if now_us >= self.next_heartbeat_us {
            self.broadcast(now_us, out);
        }
        if self.marks_unsaved && now_us >= self.next_save_us {
            self.next_save_us = now_us + self.settings.news_gap_us;
            self.save(out);
        }
    }

    /// Call this every few ticks, with every replica on the disk, those just created included.
    pub fn handle_holdings(&mut self, now_us: u64, holdings: &[Holding], out: &mut Vec<Action>) {
        self.held = holdings.iter().map(|holding| (holding.shard, holding.is_voter)).collect();
        let Some(map) = self.map().filter(|_| self.phase == Phase::Running && !self.leaving) else { return };
        // A neighbour that has not been heard yet must not be taken for dead.
        let mut neighbours = map.present().filter(|node| node.region == self.settings.region);
        let heard_all = neighbours.all(|node| self.is_up(node.id, now_us));
        if heard_all || now_us >= self.started_us + self.settings.grace_us {
            let serves = |shard| {
                self.peers.iter().any(|(&id, peer)| self.is_up(id, now_us) && peer.voter_of.contains(&shard))
            };
            out.extend(shards_to_join(&self.settings, map, &self.held, serves).into_iter().map(Action::Join));
        }
    }

    /// Takes up a map that was read from the store, if it is newer.
    pub fn handle_map(&mut self, now_us: u64, map: ClusterMap, out: &mut Vec<Action>) {
        if self.adopt_newer(map, out) {
            self.broadcast(now_us, out);
        }
    }

    /// A link to `node` has come up.
    pub fn handle_connected(&mut self, now_us: u64, node: NodeId, out: &mut Vec<Action>) {
        self.send(now_us, node, out);
    }

    /// Tells everyone that this node is about to stop.
    pub fn leave(&mut self, now_us: u64, out: &mut Vec<Action>) {
        self.leaving = true;
        self.broadcast(now_us, out);
    }

    /// `arrived_us` is when it came off the network: time spent in the host's queue is not distance.
    pub fn handle_heartbeat(
        &mut self,
        now_us: u64,
        arrived_us: u64,
        heartbeat: Heartbeat,
        out: &mut Vec<Action>,
    ) {
        let (from, region) = (heartbeat.from, heartbeat.region);
        let overtaken = |peer: &Peer| peer.boot == heartbeat.boot && peer.sent_us > heartbeat.sent_us;
        if self.phase == Phase::Stopped
            || from == self.settings.id
            || usize::from(region) >= MAX_REGIONS
            || self.peers.get(&from).is_some_and(overtaken)
        {
            return;
        }
        if self.map().zip(heartbeat.knows).is_some_and(|(map, (cluster, _))| cluster != map.cluster) {
            return self.handle_stranger(from, out);
        }
        let echo = heartbeat.echo.filter(|echo| echo.boot == self.boot.id);
        let is_new_boot = self.note_peer(arrived_us, &heartbeat, echo.is_some());
        self.distances.hear(now_us, region, &heartbeat.rtts_us);
        if let Some(echo) = echo {
            if let Opinion::Stale { seen } = echo.opinion {
                let found = self.boot.stamp;
                let why = format!(
                    "the disk is an old copy: its log is at {found}, but node {from} has seen it at {seen}"
                );
                return self.stop(Action::SetAside(why), out);
            }
            if region != self.settings.region {
                self.check.answered = self.check.answered.with(region);
                if echo.opinion == Opinion::Vouch {
                    self.check.vouched = self.check.vouched.with(region);
                }
                if let Some(rtt_us) = arrived_us.checked_sub(echo.sent_us.saturating_add(echo.held_us)) {
                    self.has_news |= self.distances.measure(now_us, self.settings.region, region, rtt_us);
                }
            }
        }
        match heartbeat.formed {
            Some(formed) if self.phase != Phase::Unformed => _ = self.adopt_newer(formed.map, out),
            // A genesis still in flight from a first founder that has since been wiped must die with it:
            // we may have told its successor that there is no cluster.
            Some(formed)
                if heartbeat.charter == self.charter_hash
                    && echo.is_some_and(|echo| echo.sent_us >= self.first_founder_since_us) =>
            {
                self.form(*formed, out);
            }
            _ => {}
        }
        self.advance(now_us, out);
        if heartbeat.wants_answer || is_new_boot {
            self.send(now_us, from, out);
        }
    }

    /// A node of another cluster was found at `peer`'s address.
    pub fn handle_stranger(&mut self, peer: NodeId, out: &mut Vec<Action>) {
        let Some(peer) = self.map().and_then(|map| map.node(peer)) else { return };
        self.check.foreign = self.check.foreign.with(peer.region);
        if self.phase == Phase::Checking && self.check.is_foreign(self.regions()) {
            self.stop(
                Action::Refuse("the data belongs to another cluster than this node's peers".into()),
                out,
            );
        }
    }

    /// True if that boot was not the one last heard.
    fn note_peer(&mut self, arrived_us: u64, heartbeat: &Heartbeat, answers: bool) -> bool {
        let Heartbeat { from, boot, .. } = *heartbeat;
        let opinion = self.record.marks.opinion(from, boot);
        // A peer that is still checking may be stale, and must not come to be vouched for by asking.
        if heartbeat.phase == Phase::Running && !matches!(opinion, Opinion::Stale { .. }) {
            self.marks_unsaved |= self.record.marks.note(from, boot, heartbeat.stamp);
        }
        let last = self.peers.insert(from, Peer::new(heartbeat, opinion, answers, arrived_us));
        if from == Charter::FIRST && last.as_ref().is_none_or(|last| last.boot.disk != boot.disk) {
            self.first_founder_since_us = arrived_us;
        }
        last.is_none_or(|last| last.boot != boot)
    }

    fn may_found(&self) -> bool {
        self.phase == Phase::Unformed && !self.settings.has_lost_data
    }

    fn regions(&self) -> usize {
        self.settings.charter.regions.len()
    }

    /// Moves on to the next phase, if it can.
    fn advance(&mut self, now_us: u64, out: &mut Vec<Action>) {
        if self.may_found() && self.settings.id == Charter::FIRST {
            let ready =
                |peer: &&Peer| peer.has_answered && peer.may_found && peer.charter == self.charter_hash;
            let others = self.targets().into_iter().map(|id| self.peers.get(&id).filter(ready));
            let disks = std::iter::once(Some(self.boot.disk)).chain(others.map(|peer| Some(peer?.boot.disk)));
            if let Some(disks) = disks.collect() {
                let map = self.settings.charter.map(self.boot.id);
                self.form(Formed { genesis: Genesis { disks, map: map.clone() }, map }, out);
            }
        }
        if self.phase == Phase::Checking {
            let answered = |id: &NodeId| self.peers.get(id).is_some_and(|peer| peer.has_answered);
            let waited =
                now_us >= self.started_us + self.settings.grace_us || self.targets().iter().all(answered);
            if self.fresh || (waited && self.check.passes(self.regions())) {
                self.run(out);
                self.has_news = true;
            }
        }
    }

    fn form(&mut self, formed: Formed, out: &mut Vec<Action>) {
        if formed.genesis.lists(self.settings.id, self.boot.disk) {
            for (node, &disk) in formed.genesis.disks.iter().enumerate() {
                self.record.marks.note_empty(node as NodeId, disk);
            }
        }
        self.record.formed = Some(formed);
        self.phase = Phase::Checking;
        self.has_news = true;
        self.save(out);
    }

    fn run(&mut self, out: &mut Vec<Action>) {
        self.phase = Phase::Running;
        out.push(Action::Run);
        let genesis = &self.record.formed.as_ref().expect("only a formed node is checked").genesis;
        // A log that has ever held the founding replicas has a stamp, even if they have all retired.
        if genesis.lists(self.settings.id, self.boot.disk) && self.boot.stamp == 0 {
            let replicas = genesis.replicas_of(self.settings.id);
            if !replicas.is_empty() {
                out.push(Action::Found(replicas));
                self.record.founded = true;
                self.save(out);
            }
        }
    }

    fn adopt_newer(&mut self, map: ClusterMap, out: &mut Vec<Action>) -> bool {
        let is_older =
            |formed: &&mut Formed| formed.map.cluster == map.cluster && formed.map.version < map.version;
        let Some(formed) = self.record.formed.as_mut().filter(is_older) else { return false };
        formed.map = map;
        self.save(out);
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

    /// The peers that get heartbeats unasked.
    fn targets(&self) -> Vec<NodeId> {
        let members: Vec<_> = match self.map() {
            Some(map) => map.present().collect(),
            None => self.settings.charter.founders.iter().collect(),
        };
        members.into_iter().map(|node| node.id).filter(|&id| id != self.settings.id).collect()
    }

    fn broadcast(&mut self, now_us: u64, out: &mut Vec<Action>) {
        let interval_us =
            if self.phase == Phase::Running { self.settings.heartbeat_us } else { STARTING_HEARTBEAT_US };
        self.next_heartbeat_us = now_us + interval_us;
        self.has_news = false;
        for node in self.targets() {
            self.send(now_us, node, out);
        }
    }

    fn send(&self, now_us: u64, to: NodeId, out: &mut Vec<Action>) {
        if self.phase == Phase::Stopped {
            return;
        }
        let peer = self.peers.get(&to);
        let is_behind = |formed: &&Formed| peer.is_some_and(|peer| peer.map_version < formed.map.version);
        let is_neighbour =
            self.map().and_then(|map| map.node(to)).is_some_and(|node| node.region == self.settings.region);
        let heartbeat = Heartbeat {
            from: self.settings.id,
            region: self.settings.region,
            boot: self.boot,
            phase: self.phase,
            may_found: self.may_found(),
            stamp: self.stamp,
            leaving: self.leaving,
            sent_us: now_us,
            echo: peer.map(|peer| peer.echo(now_us)),
            wants_answer: peer.is_none_or(|peer| !peer.has_answered),
            charter: self.charter_hash,
            knows: self.map().map(|map| (map.cluster, map.version)),
            formed: self.record.formed.as_ref().filter(is_behind).cloned().map(Box::new),
            rtts_us: self.distances.own_us(self.regions()),
            voter_of: self
                .held
                .iter()
                .filter(|(_, voter)| is_neighbour && **voter)
                .map(|(&shard, _)| shard)
                .collect(),
        };
        out.push(Action::Send(to, heartbeat));
    }
}
