//! From `Unformed` through `Checking` to `Running`.

use super::Node;
use crate::ids::NodeId;
use crate::node::bootstrap::{BootstrapConfig, BootstrapRecord, BootstrapRequest};
use crate::node::io::{Action, Formed, Phase};
use crate::node::map::ClusterId;
use crate::node::peer::Peer;
use crate::sabotage::{Break, broken};

/// How long a request for a new cluster stands. The operator's tool repeats it while it waits.
const BOOTSTRAP_REQUEST_US: u64 = 2_000_000;

/// The answer to a request for a new cluster.
#[derive(Clone, Debug, PartialEq)]
pub enum Bootstrap {
    /// This node belongs to a cluster, new or old.
    Done,
    /// Ask again. The text says what is missing.
    Waiting(String),
    /// Nothing speaks against it, but the request may be a repeat of the one that created a cluster
    /// which is silent now. A request that confirms this id will do, for this one start.
    Unconfirmed(ClusterId),
    /// There is or was a cluster, so none is created. The text says who knows of it.
    Refused(String),
}

impl Node {
    /// Asks for a new cluster, which is created if all bootstrap nodes turn out to be empty within
    /// the next moments.
    pub fn request_bootstrap(&mut self, now_us: u64, request: BootstrapRequest) -> Bootstrap {
        if self.map().is_some() {
            return Bootstrap::Done;
        }
        if let Some(why) = self.sign_of_cluster(now_us) {
            self.bootstrap_until_us = 0;
            return Bootstrap::Refused(why);
        }
        self.bootstrap_until_us = now_us + BOOTSTRAP_REQUEST_US;
        self.bootstrap_request = request;
        match (self.obstacle_to_bootstrap(), self.next_cluster()) {
            (None, Some(id)) if self.may_bootstrap(now_us) && !self.is_no_repeat(request) => {
                Bootstrap::Unconfirmed(id)
            }
            (obstacle, _) => {
                Bootstrap::Waiting(obstacle.unwrap_or("the nodes are agreeing".into()))
            }
        }
    }

    /// The id that a cluster would get now. It is the deciding process's, which makes one at most.
    fn next_cluster(&self) -> Option<ClusterId> {
        match self.settings.id {
            BootstrapConfig::FIRST => Some(self.boot.id),
            _ => Some(self.peers.get(&BootstrapConfig::FIRST)?.boot.id),
        }
    }

    /// Whether the same request cannot have created a cluster that lives on elsewhere. Every node
    /// must be before the deadline, since a minority's clocks may be wrong.
    fn is_no_repeat(&self, request: BootstrapRequest) -> bool {
        let is_in_time = |id| self.peers.get(id).is_some_and(|peer| peer.is_before_deadline);
        request.confirmed.is_some_and(|id| Some(id) == self.next_cluster())
            || self.is_before_deadline && self.targets().iter().all(is_in_time)
            || broken(Break::BootstrapRepeated)
    }

    /// Why the node or some of its replicas take no part yet, for the operator.
    pub fn waiting_for(&self, now_us: u64) -> Option<String> {
        match self.phase {
            Phase::Stopped => None,
            _ if let Some(why) = self.why_trust_is_put_off() => Some(why),
            Phase::Running => self
                .why_clocks_differ(now_us)
                .or_else(|| self.why_majority_is_lost())
                .or_else(|| self.why_fence_stands())
                .or_else(|| self.why_doubted(now_us))
                .or_else(|| self.why_undated(now_us))
                .or_else(|| self.why_fenced_in(now_us)),
            Phase::Checking => Some("it is asking its peers whether its disk is current".into()),
            Phase::Unformed => Some(self.sign_of_cluster(now_us).unwrap_or_else(|| {
                let obstacle = self.obstacle_to_bootstrap().map(|why| format!(" Also, {why}"));
                format!(
                    "its disk is empty, and no cluster has reached it. If this is a new cluster, \
                     create it once with `onetrip bootstrap --at HOST:PORT`, naming this node's \
                     Redis address, or from a backup with `onetrip restore`.{}",
                    obstacle.unwrap_or_default()
                )
            })),
        }
    }

    /// The names of the other nodes that are `wanted`, by what each said last. Nothing waits for a
    /// region that has only gateways, so its nodes are left out.
    pub(super) fn names(&self, wanted: impl Fn(NodeId, Option<&Peer>) -> bool) -> Option<String> {
        let others = self.contacts().into_iter().filter(|node| node.id != self.settings.id);
        let others = others.filter(|node| self.votes(node.region));
        let found = others.filter(|node| wanted(node.id, self.peers.get(&node.id)));
        let names: Vec<_> = found.map(|node| &*node.name).collect();
        (!names.is_empty()).then(|| names.join(", "))
    }

    fn sign_of_cluster(&self, now_us: u64) -> Option<String> {
        if self.has_heard_of_cluster(now_us) {
            let members = self.names(|_, peer| peer.is_some_and(|peer| peer.map_version.is_some()));
            Some(format!(
                "there is a cluster, which this node joins if it is a member and `regions`, \
                 `shards` and `[[nodes]]` agree; it is known to: {}",
                members.unwrap_or("a node that was added to it".into())
            ))
        } else {
            let why = "data has been set aside, so there was a cluster, yet no node that knows it \
                       answers";
            self.settings.has_lost_data.then(|| why.into())
        }
    }

    fn would_begin_otherwise(&self, peer: &Peer) -> bool {
        peer.first_config.as_ref().is_some_and(|theirs| *theirs != self.settings.first_config)
    }

    fn obstacle_to_bootstrap(&self) -> Option<String> {
        // A node of an earlier cluster may have called, but only the bootstrap nodes have a say.
        let listed = &self.settings.bootstrap_config.bootstrap_nodes;
        let names = |wanted: &dyn Fn(Option<&Peer>) -> bool| {
            self.names(|id, peer| listed.iter().any(|node| node.id == id) && wanted(peer))
        };
        if let Some(names) = names(&|peer| peer.is_some_and(|it| self.would_begin_otherwise(it))) {
            return Some(format!(
                "the release, or `users`, `once_ttl_s`, `request_timeout_ms`, `write_path`, \
                 `leader_regions`, `feed_retention_s` or a `place` differ between this config and \
                 that of: {names}"
            ));
        }
        let silent = names(&|peer| peer.is_none_or(|peer| !peer.has_answered));
        let differing =
            names(&|peer| peer.is_some_and(|peer| peer.config_hash != self.config_hash));
        let unwilling = names(&|peer| peer.is_some_and(|peer| !peer.may_bootstrap));
        match (differing, silent, unwilling) {
            (Some(names), ..) => Some(format!(
                "`regions`, `shards` or `[[nodes]]` differ between this config and that of: \
                 {names}"
            )),
            (_, Some(names), _) => {
                Some(format!("a new cluster needs every node in `nodes`; no answer from: {names}"))
            }
            (.., Some(names)) => Some(format!(
                "these are not ready for a new cluster; if that lasts, their logs say why: {names}"
            )),
            _ => None,
        }
    }

    /// A node of another cluster was found at `peer`'s address.
    pub fn handle_stranger(&mut self, peer: NodeId, out: &mut Vec<Action>) {
        // A removed node's address may well have been given to another cluster.
        let member = self.map().and_then(|map| map.data_nodes().find(|node| node.id == peer));
        let Some(peer) = member else { return };
        self.foreign = self.foreign.with(peer.region);
        // One stranger proves nothing: it may be the one with the wrong folder.
        let is_unproven = self.phase == Phase::Checking
            || self.phase == Phase::Running && !self.doubted.is_empty();
        if is_unproven && self.foreign.len() > self.regions() / 2 {
            self.stop(
                Action::Refuse("the data belongs to another cluster than this node's peers".into()),
                out,
            );
        }
    }

    /// By what each peer said last, so that a bootstrap that died with its disks holds up no other.
    /// A cluster with another configuration is not the one that this config means, and counts only
    /// while it is heard.
    fn has_heard_of_cluster(&self, now_us: u64) -> bool {
        self.peers.iter().any(|(&id, peer)| {
            peer.map_version.is_some()
                && (peer.config_hash == self.config_hash || self.is_up(id, now_us))
        })
    }

    pub(super) fn may_bootstrap(&self, now_us: u64) -> bool {
        self.phase == Phase::Unformed
            && now_us >= self.started_us + self.settings.listen_us
            && !(self.settings.has_lost_data || self.has_heard_of_cluster(now_us))
    }

    pub(super) fn own_bootstrap_request(&self, now_us: u64) -> Option<BootstrapRequest> {
        (now_us < self.bootstrap_until_us).then_some(self.bootstrap_request)
    }

    /// What the operator is asking of this node, or of one that has said so to this very process.
    /// A request that keeps users out goes before one that does not.
    fn wanted_bootstrap(&self, now_us: u64) -> Option<BootstrapRequest> {
        let asks = |(&id, peer): (&NodeId, &Peer)| {
            peer.wants_bootstrap.filter(|_| peer.has_answered && self.is_up(id, now_us))
        };
        let requests = self.peers.iter().filter_map(asks).chain(self.own_bootstrap_request(now_us));
        let unasked = broken(Break::BootstrapUnasked).then(BootstrapRequest::default);
        let requests = requests.filter(|&request| self.is_no_repeat(request));
        requests.chain(unasked).max_by_key(|request| request.awaits_restore)
    }

    /// Whether its cluster was created with the gates shut.
    pub fn awaits_restore(&self) -> bool {
        self.record.formed.as_ref().is_some_and(|formed| formed.bootstrap_record.awaits_restore)
    }

    /// Moves on to the next phase, if it can.
    pub(super) fn advance(&mut self, now_us: u64, out: &mut Vec<Action>) {
        if self.may_bootstrap(now_us)
            && self.settings.id == BootstrapConfig::FIRST
            && let Some(BootstrapRequest { awaits_restore, .. }) = self.wanted_bootstrap(now_us)
        {
            let ready = |peer: &&Peer| {
                peer.has_answered
                    && peer.may_bootstrap
                    && peer.config_hash == self.config_hash
                    && !self.would_begin_otherwise(peer)
            };
            let others = self.settings.bootstrap_config.bootstrap_nodes[1..]
                .iter()
                .map(|node| self.peers.get(&node.id).filter(ready));
            let disks = std::iter::once(Some(self.boot.disk))
                .chain(others.map(|peer| Some(peer?.boot.disk)));
            if let Some(disks) = disks.collect() {
                let mut map = self.settings.bootstrap_config.map(self.boot.id);
                map.config = self.settings.first_config.clone();
                let bootstrap_record = BootstrapRecord { disks, map: map.clone(), awaits_restore };
                self.form(Formed { bootstrap_record, map }, out);
            }
        }
        self.follow_stop_note(out);
        self.pass_trust_on(out);
        // A peer that knows the disk for an old copy gets a moment to say so before it is used.
        if self.phase == Phase::Checking {
            let answered = |&id: &NodeId| self.has_answered(id);
            let waited = now_us >= self.started_us + self.settings.grace_us
                || self.targets().iter().all(answered);
            if self.fresh || waited {
                self.run(out);
                self.has_news = true;
            }
        }
    }

    pub(super) fn form(&mut self, formed: Formed, out: &mut Vec<Action>) {
        assert_eq!(self.phase, Phase::Unformed, "a node never moves to another cluster");
        self.record.formed = Some(formed);
        self.hearsay = None;
        self.bootstrap_until_us = 0;
        self.phase = Phase::Checking;
        self.has_news = true;
        self.save(out);
    }

    fn run(&mut self, out: &mut Vec<Action>) {
        assert_eq!(self.phase, Phase::Checking, "a disk is checked before it is used");
        self.phase = Phase::Running;
        out.push(Action::Run);
        let bootstrap_record =
            &self.record.formed.as_ref().expect("only a formed node is checked").bootstrap_record;
        // A log that has ever held the initial replicas has an LSN, even if they have all
        // retired.
        let is_bootstrap_node = bootstrap_record.lists(self.settings.id, self.boot.disk)
            || broken(Break::ReuseReplicaId);
        if is_bootstrap_node && self.boot.lsn == 0 {
            let replicas = bootstrap_record.replicas_of(self.settings.id);
            if !replicas.is_empty() {
                out.push(Action::Bootstrap(replicas));
                self.record.has_bootstrapped = true;
                self.save(out);
            }
        }
    }
}
