//! All that the simulated machines share: time, chance, the network, and the simulator's notebook.

use std::fmt::{self, Write};

use foldhash::HashMap;
use onetrip_commands::Executor;
use onetrip_commands::blocking::Source;
use onetrip_commands::turn::View;
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::entry;
use onetrip_protocol::ids::{Index, NodeId, ShardId, Term};
use onetrip_protocol::node::BootstrapRequest;

use super::agenda::Agenda;
use super::machine::Local;
use super::message::{Host, Kind, Message};
use super::network::{Network, Packet};
use super::replays::Replays;
use super::store::Cache;
use crate::check::{Promise, Violation};
use crate::coverage::{Coverage, Stat};
use crate::dice::Dice;
use crate::fingerprint::Fingerprint;
use crate::setup::{Setup, Weather};

pub enum Event {
    Arrival(Box<Packet>),
    /// Dropped if the process that it was meant for has ended.
    Node {
        node: NodeId,
        life: u32,
        local: Local,
    },
    Gateway {
        gateway: usize,
        life: u32,
        /// The worker whose thread has come round, or `None` for a tick.
        turn: Option<usize>,
    },
}

/// A moment at which a fault is likely to hurt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Sent(Kind),
    /// A client has completed a write of this leader by the fast path.
    FastWrite,
    /// A change of members is being saved.
    VotersChanging,
    /// The entry that leaves a joint configuration is being saved.
    LeavingJoint,
    /// The entry that passes a term on is being saved: first by the leader, then by its transferee.
    Handoff,
    /// A leader has staged a transaction's decision.
    Staged,
    SnapshotStaged,
    BatchApplied,
}

/// News for whoever drives the world.
pub enum Notice {
    /// With the ticket that it was submitted under.
    Answered(usize, Result<Completion, Failure>),
    Cued(Cue, NodeId),
    /// The process has ended without being told to.
    Exited(NodeId),
    Broken(Violation),
}

pub struct Env<'a> {
    pub setup: &'a Setup,
    pub weather: Weather,
    /// How busy a node would say it was if it led all its shards. It would say half as much if it
    /// led none.
    pub load: f32,
    /// The share of its commands that a node would say span shards.
    pub share_across_shards: f32,
    /// By node: how many shards it led and lacked credit for, at its last sample.
    pub short_of_credit: [usize; Host::MAX],
    pub now_us: u64,
    pub dice: Dice,
    pub agenda: Agenda<Event>,
    pub network: Network,
    pub cache: Cache,
    /// One for all nodes: results never depend on what it ran before.
    pub executor: &'a mut Executor,
    /// Each is reported once, and then taken off this list.
    pub awaited: Vec<Cue>,
    /// By shard: the node that last answered a write as its leader.
    pub executed_by: Vec<NodeId>,
    /// By shard: the last entry saved, as its term and index, that has more in it than a cutoff.
    /// Those never stop.
    pub last_news: Vec<(Term, Index)>,
    /// By node: how often it has started, or has set its clock forward. A gateway that is part of
    /// it would have noticed.
    pub leaps: HashMap<NodeId, u64>,
    /// Some shard has had a leader.
    pub has_had_leader: bool,
    /// The operator's last request for a cluster.
    pub bootstrap_request: BootstrapRequest,
    /// When the active version is raised. Zero for a cluster that begins with the newest.
    pub finalized_us: u64,
    pub notices: Vec<Notice>,
    /// The keys whose changes go in `logged_views`, each by its node and its place here.
    pub watched: Vec<Source>,
    pub logged_views: Vec<(NodeId, usize, View)>,
    pub replays: Replays,
    pub coverage: Coverage,
    pub trace: Option<String>,
    pub fingerprint: Option<Fingerprint>,
    /// The first store to reach each index, and the digest of its cells there.
    digests: HashMap<(ShardId, Index), (NodeId, u64)>,
}

impl<'a> Env<'a> {
    pub fn new(setup: &'a Setup, mut dice: Dice, executor: &'a mut Executor) -> Env<'a> {
        Env {
            setup,
            weather: setup.weather,
            has_had_leader: false,
            bootstrap_request: BootstrapRequest::default(),
            finalized_us: setup.finalized_us,
            load: 0.0,
            share_across_shards: 0.0,
            short_of_credit: [0; _],
            now_us: 0,
            cache: Cache::new(dice.fork()),
            dice,
            agenda: Agenda::default(),
            network: Network::new(&setup.rtt_ms),
            executor,
            awaited: Vec::new(),
            last_news: vec![(0, 0); setup.shards.into()],
            leaps: HashMap::default(),
            executed_by: vec![0; setup.shards.into()],
            notices: Vec::new(),
            watched: Vec::new(),
            logged_views: Vec::new(),
            replays: Replays::default(),
            coverage: Coverage::default(),
            trace: None,
            fingerprint: None,
            digests: HashMap::default(),
        }
    }

    pub fn note(&mut self, line: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            let _ = writeln!(
                trace,
                "{:>3}.{:06} {line}",
                self.now_us / 1_000_000,
                self.now_us % 1_000_000
            );
        }
    }

    /// Takes the data of an entry that the node saves.
    pub fn note_entry(&mut self, node: NodeId, data: &[u8]) {
        let (watched, views) = (&self.watched, &mut self.logged_views);
        for effect in
            Some(data).filter(|_| !watched.is_empty()).into_iter().flat_map(entry::effects)
        {
            views.extend(View::shown_by(effect, |_| true).filter_map(|(source, view)| {
                Some((node, watched.iter().position(|it| *it == source)?, view))
            }));
        }
    }

    pub fn cue(&mut self, cue: Cue, node: NodeId) {
        if let Some(position) = self.awaited.iter().position(|&awaited| awaited == cue) {
            self.awaited.remove(position);
            self.notices.push(Notice::Cued(cue, node));
        }
    }

    pub fn send(&mut self, from: Host, to: Host, message: Message) {
        let kind = message.kind();
        self.coverage.count_message(kind);
        self.check_form_of_message(from, &message);
        if let Some(fingerprint) = &mut self.fingerprint {
            fingerprint.note_message(self.now_us, from, to, &message);
        }
        if let Host::Node(node) = from {
            self.cue(Cue::Sent(kind), node);
            message.second_kind().into_iter().for_each(|kind| self.cue(Cue::Sent(kind), node));
            if let (Kind::Executed, Message::Answer(shard, ..)) = (kind, &message) {
                self.executed_by[usize::from(*shard)] = node;
            }
        }
        self.transmit(Box::new(Packet { from, to, sent_us: self.now_us, message }));
    }

    pub fn transmit(&mut self, packet: Box<Packet>) {
        let kind = packet.message.kind();
        let Some(packet) = self.network.filter(packet, kind) else { return };
        if self.dice.chance(self.weather.loss_chance) {
            return;
        }
        // A link sends nothing twice, and an owner's refusal is final only because no second copy
        // can follow it.
        if self.dice.chance(self.weather.repeat_chance) && kind != Kind::Forward {
            self.launch(Box::new(Packet { message: packet.message.clone(), ..*packet }));
        }
        self.launch(packet);
    }

    fn launch(&mut self, packet: Box<Packet>) {
        let at_us = self.network.arrival_us(&packet, self.now_us, &self.weather, &mut self.dice);
        self.agenda.plan(at_us, Event::Arrival(packet));
    }

    pub fn compare_cells(&mut self, shard: ShardId, index: Index, node: NodeId, digest: u64) {
        if let Some(fingerprint) = &mut self.fingerprint {
            fingerprint.note_store(node, shard, index, digest);
        }
        let (first, expected) = *self.digests.entry((shard, index)).or_insert((node, digest));
        self.coverage.add(Stat::StoresCompared, u64::from(first != node));
        if digest != expected {
            let detail = format!(
                "n{node} and n{first} have different cells at index {index} of shard {shard}"
            );
            self.notices.push(Notice::Broken(Promise::ReplicasAgree.broken(detail)));
        }
    }
}
