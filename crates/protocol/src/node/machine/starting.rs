//! From `Unformed` through `Checking` to `Running`.

use super::Node;
use crate::ids::NodeId;
use crate::node::founding::{Charter, Genesis};
use crate::node::io::{Action, Formed, NodeSettings, Phase};
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

impl Node {
    /// Why the node is not running yet, for the operator.
    pub fn waiting_for(&self, now_us: u64) -> Option<String> {
        if matches!(self.phase, Phase::Running | Phase::Stopped) {
            return None;
        }
        let names = |wanted: &dyn Fn(Option<&Peer>) -> bool| {
            let others = self.contacts().into_iter().filter(|node| node.id != self.settings.id);
            let found: Vec<_> =
                others.filter(|node| wanted(self.peers.get(&node.id))).map(|node| &*node.name).collect();
            found.join(", ")
        };
        let silent = names(&|peer| peer.is_none_or(|peer| !peer.has_answered));
        let differing = names(&|peer| peer.is_some_and(|peer| peer.charter != self.charter_hash));
        let unwilling =
            names(&|peer| peer.is_some_and(|peer| peer.phase == Phase::Unformed && !peer.may_found));
        Some(if self.phase == Phase::Checking {
            format!("peers must confirm that this disk is current; no answer from: {silent}")
        } else if !differing.is_empty() {
            format!("`regions`, `shards` or `[[nodes]]` differ between this config and that of: {differing}")
        } else if self.has_heard_of_cluster(now_us) {
            format!("there is a cluster, but none of its nodes answers; no answer from: {silent}")
        } else if self.settings.only_joins {
            "`join` is set, so this is no new cluster, yet no node that knows the old one answers".into()
        } else if self.settings.has_seen_growth {
            "its cluster has added nodes, which may be alive, yet none answers; if they are gone for good and you \
             want a new, empty cluster, delete the `.grown` file beside each founder's config, and restart them"
                .into()
        } else if self.settings.has_lost_data {
            "data has been set aside, so this is no new cluster, yet no node that knows the old one answers"
                .into()
        } else if silent.is_empty() && !unwilling.is_empty() {
            format!("these are not ready to found a cluster; if that lasts, their logs say why: {unwilling}")
        } else {
            format!(
                "it knows of no cluster, and a new one needs every founding node; no answer from: {silent}"
            )
        })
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

    /// By what each peer said last, so that a founding that died with its disks holds up no other. A cluster
    /// of another charter is not the one that this config means, and counts only while it is heard.
    fn has_heard_of_cluster(&self, now_us: u64) -> bool {
        self.peers.iter().any(|(&id, peer)| {
            peer.map_version > 0 && (peer.charter == self.charter_hash || self.is_up(id, now_us))
        })
    }

    pub(super) fn may_found(&self, now_us: u64) -> bool {
        let NodeSettings { has_lost_data, has_seen_growth, only_joins, listen_us, .. } = self.settings;
        self.phase == Phase::Unformed
            && now_us >= self.started_us + listen_us
            && !(has_lost_data || has_seen_growth || only_joins || self.has_heard_of_cluster(now_us))
    }

    /// Moves on to the next phase, if it can.
    pub(super) fn advance(&mut self, now_us: u64, out: &mut Vec<Action>) {
        if self.may_found(now_us) && self.settings.id == Charter::FIRST {
            let ready =
                |peer: &&Peer| peer.has_answered && peer.may_found && peer.charter == self.charter_hash;
            let others =
                self.settings.charter.founders[1..].iter().map(|node| self.peers.get(&node.id).filter(ready));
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

    pub(super) fn form(&mut self, formed: Formed, out: &mut Vec<Action>) {
        if formed.genesis.lists(self.settings.id, self.boot.disk) {
            for (node, &disk) in formed.genesis.disks.iter().enumerate() {
                self.record.marks.note_empty(node as NodeId, disk);
            }
        }
        self.record.formed = Some(formed);
        self.hearsay = None;
        self.phase = Phase::Checking;
        self.has_news = true;
        self.save(out);
    }

    fn run(&mut self, out: &mut Vec<Action>) {
        self.phase = Phase::Running;
        out.push(Action::Run);
        let genesis = &self.record.formed.as_ref().expect("only a formed node is checked").genesis;
        // A log that has ever held the founding replicas has a stamp, even if they have all retired.
        let is_founder = genesis.lists(self.settings.id, self.boot.disk) || broken(Break::ReuseReplicaId);
        if is_founder && self.boot.stamp == 0 {
            let replicas = genesis.replicas_of(self.settings.id);
            if !replicas.is_empty() {
                out.push(Action::Found(replicas));
                self.record.founded = true;
                self.save(out);
            }
        }
    }
}
