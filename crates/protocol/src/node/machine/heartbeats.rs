//! Sending heartbeats, and learning from those of others.

use std::collections::BTreeSet;

use super::Node;
use crate::health::Condition;
use crate::ids::{MAX_REGIONS, NodeId};
use crate::node::bootstrap::BootstrapConfig;
use crate::node::disks::Opinion;
use crate::node::io::{Action, Echo, Formed, Heartbeat, Phase};
use crate::node::peer::Peer;
use crate::node::sleep::{PeerClock, Timestamp};

impl Heartbeat {
    /// When it was sent. Until an upgrade to 0.5 is finalized, links carry no other timestamps.
    pub fn timestamp(&self) -> Timestamp {
        Timestamp::new(self.boot.id, self.sent_us)
    }
}

impl Node {
    /// `arrived_us` is when it came off the network: time spent in the host's queue is not
    /// distance.
    pub fn handle_heartbeat(
        &mut self,
        now_us: u64,
        arrived_us: u64,
        heartbeat: Heartbeat,
        out: &mut Vec<Action>,
    ) {
        let (from, region) = (heartbeat.from, heartbeat.region);
        let overtaken =
            |peer: &Peer| peer.boot == heartbeat.boot && peer.sent_us > heartbeat.sent_us;
        if self.phase == Phase::Stopped
            || from == self.settings.id
            || usize::from(region) >= MAX_REGIONS
            || self.peers.get(&from).is_some_and(overtaken)
        {
            return;
        }
        if self.map().zip(heartbeat.knows).is_some_and(|(map, (cluster, _))| cluster != map.cluster)
        {
            return self.handle_stranger(from, out);
        }
        let echo = heartbeat.echo.filter(|echo| echo.boot == self.boot.id);
        let is_new_boot = self.note_peer(arrived_us, &heartbeat, echo);
        self.distances.hear(now_us, region, &heartbeat.rtts_us);
        if let Some(echo) = echo {
            self.monitor.note_echo(arrived_us, from, heartbeat.boot.id, echo.held_us);
            if let Some(dated) = heartbeat.dated.filter(|_| self.votes(region)) {
                let slept_us = self.sleeps.since_us(echo.sent_us);
                self.dates.hear(from, dated, (echo.sent_us, echo.held_us), (arrived_us, slept_us));
            }
            match echo.opinion {
                // Peers that object take no more notes of this run, so all may come to object. We
                // therefore say what a restart would.
                Opinion::Stale { seen } if self.has_made_up_for(seen) => self.boot.lsn = self.lsn,
                Opinion::Stale { seen } => {
                    let found = self.boot.lsn;
                    let why = format!(
                        "the disk is an old copy: its log is at {found}, but node {from} has seen \
                         it at {seen}"
                    );
                    return self.stop(Action::SetAside(why), out);
                }
                Opinion::Vouch | Opinion::Unseated => {}
            }
            if region != self.settings.region
                && let Some(rtt_us) =
                    arrived_us.checked_sub(echo.sent_us.saturating_add(echo.held_us))
            {
                self.has_news |=
                    self.distances.measure(now_us, self.settings.region, region, rtt_us);
                let distance_us =
                    self.distances.geography.distance_us(self.settings.region, region);
                if self.votes(region) {
                    self.monitor.note_delay(from, rtt_us.saturating_sub(distance_us));
                }
            }
        }
        match heartbeat.formed {
            Some(formed) if self.phase != Phase::Unformed => {
                let is_new = self.adopt_newer(formed.map, out);
                if is_new {
                    self.note_map_from_peer(now_us);
                }
            }
            // If the first bootstrap node has been wiped, a record that it sent before must be
            // ignored: we may since have told it that there is no cluster.
            Some(formed)
                if self.settings.bootstrap_config.describes(&formed.bootstrap_record.map)
                    && echo.is_some_and(|echo| echo.sent_us >= self.first_node_since_us) =>
            {
                self.form(*formed, out);
                self.note_map_from_peer(now_us);
            }
            Some(formed) => self.note_hearsay(formed.map),
            None => {}
        }
        self.advance(now_us, out);
        if heartbeat.wants_answer || is_new_boot {
            self.send(now_us, from, out);
        }
    }

    /// What the host must judge each peer's timestamps by, before it takes that peer's messages.
    pub fn peer_clocks(&self) -> impl Iterator<Item = (NodeId, PeerClock)> {
        self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.clock?)))
    }

    /// True if that boot was not the one last heard.
    fn note_peer(&mut self, arrived_us: u64, heartbeat: &Heartbeat, answer: Option<Echo>) -> bool {
        let Heartbeat { from, boot, .. } = *heartbeat;
        let opinion = self.record.marks.opinion(from, boot);
        // A peer that is still checking may be stale, and must not come to be vouched for by
        // asking.
        if heartbeat.phase == Phase::Running && !matches!(opinion, Opinion::Stale { .. }) {
            self.marks_unsaved |= self.record.marks.note(from, boot, heartbeat.lsn);
        }
        if self.phase != Phase::Unformed {
            self.marks_unsaved |= self.record.marks.merge(&heartbeat.marks, self.settings.id);
        }
        let mut peer = Peer::new(heartbeat, self.peers.get(&from), opinion, answer, arrived_us);
        if let Some(Echo { sent_us, held_us, .. }) = answer {
            let times = (self.sleeps.least_mono_us(sent_us), peer.sent_us.saturating_sub(held_us));
            peer.clock = Some(PeerClock::new(boot.id, times, peer.clock));
        }
        let last = self.peers.insert(from, peer);
        if from == BootstrapConfig::FIRST
            && last.as_ref().is_none_or(|last| last.boot.disk != boot.disk)
        {
            self.first_node_since_us = arrived_us;
        }
        last.is_none_or(|last| last.boot != boot)
    }

    pub(super) fn broadcast(&mut self, now_us: u64, out: &mut Vec<Action>) {
        self.next_heartbeat_us = now_us + self.settings.heartbeat_us;
        self.judge_health(now_us);
        self.has_news = false;
        self.send_round(now_us, self.targets(), out);
    }

    /// Sends a heartbeat to the nodes that share a shard with this one, and to a few others. A busy
    /// node has minor news all the time, and the rest can wait for their regular heartbeat.
    pub(super) fn tell_close_peers(&mut self, now_us: u64, out: &mut Vec<Action>) {
        let mut close: BTreeSet<_> = self.in_turn(0).collect();
        if let Some(map) = self.map() {
            close.extend(map.shards_of(self.settings.id).flat_map(|shard| map.owners(shard)));
        }
        match self.targets().into_iter().partition::<Vec<_>, _>(|node| close.contains(node)) {
            (_, others) if others.is_empty() => self.broadcast(now_us, out),
            (close, _) => self.send_round(now_us, close, out),
        }
    }

    fn send_round(&mut self, now_us: u64, nodes: Vec<NodeId>, out: &mut Vec<Action>) {
        self.has_minor_news = false;
        self.distances.hear_own(now_us, self.settings.region);
        for node in nodes {
            self.send(now_us, node, out);
        }
        // Only now, since a silent node that was picked by its turn must get the map in that turn.
        self.rounds += 1;
    }

    pub(super) fn send(&self, now_us: u64, to: NodeId, out: &mut Vec<Action>) {
        if self.phase == Phase::Stopped {
            return;
        }
        let peer = self.peers.get(&to);
        let is_needed = |formed: &&Formed| self.may_need(now_us, to, &formed.map);
        let is_unsettled =
            |peer: &Peer| peer.phase == Phase::Checking || peer.health.condition != Condition::Fit;
        let wants_voters = self.is_neighbour(to) || peer.is_some_and(is_unsettled);
        let heartbeat = Heartbeat {
            from: self.settings.id,
            region: self.settings.region,
            boot: self.boot,
            phase: self.phase,
            may_bootstrap: self.may_bootstrap(now_us),
            is_before_deadline: self.is_before_deadline,
            wants_bootstrap: self.own_bootstrap_request(now_us),
            lsn: self.lsn,
            health: self.own_health.clone(),
            lag: self.monitor.load_tracker.lag,
            sent_us: now_us,
            dated: self.dates.show(now_us),
            echo: peer.map(|it| it.echo(now_us, self.restarts_of(to, it), self.is_seated(now_us))),
            wants_answer: peer
                .is_none_or(|it| !self.has_news_of_us(it) || self.must_hear_of_lag(to, it)),
            config_hash: self.config_hash,
            first_config: self.map().is_none().then(|| self.settings.first_config.clone()),
            knows: self.map().map(|map| (map.cluster, map.version)),
            formed: self.record.formed.as_ref().filter(is_needed).cloned().map(Box::new),
            rtts_us: self
                .distances
                .own_us(self.map().map_or(self.regions(), |it| it.regions.len())),
            voter_of: if wants_voters { self.record.voter_of.clone() } else { Vec::new() },
            marks: match peer.is_some_and(|peer| peer.phase != Phase::Running) {
                true => self.record.marks.clone(),
                false => self.record.marks.of(self.in_turn(to)),
            },
        };
        out.push(Action::Send(to, heartbeat));
    }
}
