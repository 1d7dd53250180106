//! Sending heartbeats, and learning from those of others.

use super::Node;
use crate::ids::{MAX_REGIONS, NodeId};
use crate::node::disks::Opinion;
use crate::node::founding::Charter;
use crate::node::io::{Action, Formed, Heartbeat, Phase};
use crate::node::peer::Peer;

/// Between heartbeats while starting, when a lost one holds the node up.
const STARTING_HEARTBEAT_US: u64 = 100_000;

impl Node {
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
            Some(formed) => self.note_hearsay(formed.map),
            None => {}
        }
        self.advance(now_us, out);
        if heartbeat.wants_answer || is_new_boot {
            self.send(now_us, from, out);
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

    pub(super) fn broadcast(&mut self, now_us: u64, out: &mut Vec<Action>) {
        let interval_us =
            if self.phase == Phase::Running { self.settings.heartbeat_us } else { STARTING_HEARTBEAT_US };
        self.next_heartbeat_us = now_us + interval_us;
        self.has_news = false;
        self.distances.hear_own(now_us, self.settings.region);
        for node in self.targets() {
            self.send(now_us, node, out);
        }
    }

    pub(super) fn send(&self, now_us: u64, to: NodeId, out: &mut Vec<Action>) {
        if self.phase == Phase::Stopped {
            return;
        }
        let peer = self.peers.get(&to);
        let is_needed = |formed: &&Formed| self.may_need(now_us, to, &formed.map);
        let is_neighbour =
            self.map().and_then(|map| map.node(to)).is_some_and(|node| node.region == self.settings.region);
        let heartbeat = Heartbeat {
            from: self.settings.id,
            region: self.settings.region,
            boot: self.boot,
            phase: self.phase,
            may_found: self.may_found(now_us),
            stamp: self.stamp,
            leaving: self.leaving,
            sent_us: now_us,
            echo: peer.map(|peer| peer.echo(now_us)),
            wants_answer: peer.is_none_or(|peer| !peer.has_answered),
            charter: self.charter_hash,
            knows: self.map().map(|map| (map.cluster, map.version)),
            formed: self.record.formed.as_ref().filter(is_needed).cloned().map(Box::new),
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
