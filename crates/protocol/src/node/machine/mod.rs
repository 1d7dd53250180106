//! The node's state machine: what it holds, and what its host calls.

mod contacts;
mod heartbeats;
mod starting;

use std::collections::BTreeMap;

use super::disks::{Boot, BootId, Check, Marks, Opinion};
use super::distances::Distances;
use super::io::{Action, Formed, Holding, NodeSettings, Phase, Record};
use super::map::ClusterMap;
use super::peer::Peer;
use super::reconcile::shards_to_join;
use crate::geography::Geography;
use crate::ids::{NodeId, ShardId};
use crate::sabotage::{Break, broken};

pub struct Node {
    settings: NodeSettings,
    charter_hash: u64,
    boot: Boot,
    /// The disk id was drawn by this process, so no older copy of the disk can exist.
    fresh: bool,
    started_us: u64,
    record: Record,
    /// A map that it was shown while it had none.
    hearsay: Option<ClusterMap>,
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
            hearsay: None,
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

    /// Takes up a map that was read from the store, if it is newer. A node that has none takes only its addresses.
    pub fn handle_map(&mut self, now_us: u64, map: ClusterMap, out: &mut Vec<Action>) {
        if self.phase == Phase::Unformed {
            self.note_hearsay(map);
        } else if self.adopt_newer(map, out) {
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

    fn regions(&self) -> usize {
        self.settings.charter.regions.len()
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
        let NodeSettings { id, charter, has_seen_growth, .. } = &mut self.settings;
        let is_founder = usize::from(*id) < charter.founders.len();
        let has_grown = self.record.map().is_some_and(|map| charter.is_outgrown_by(map));
        if is_founder && has_grown && !*has_seen_growth && !broken(Break::ForgetGrowth) {
            *has_seen_growth = true;
            out.push(Action::NoteGrowth);
        }
        out.push(Action::Save(self.record.clone()));
    }
}
