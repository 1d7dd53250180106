//! What a node has last heard from another.

use super::bootstrap::BootstrapRequest;
use super::disks::{Boot, BootId, Opinion};
use super::io::{Echo, Heartbeat, Phase};
use super::load::Lag;
use super::map::ConfigText;
use super::sleep::PeerClock;
use crate::health::NodeHealth;
use crate::ids::{Region, ShardId};

#[derive(Debug)]
pub(super) struct Peer {
    pub region: Region,
    pub boot: Boot,
    pub opinion: Opinion,
    pub phase: Phase,
    pub may_bootstrap: bool,
    pub is_before_deadline: bool,
    pub wants_bootstrap: Option<BootstrapRequest>,
    pub health: NodeHealth,
    pub lag: Lag,
    pub config_hash: u64,
    pub first_config: Option<ConfigText>,
    /// `None` if it has no map.
    pub map_version: Option<u64>,
    pub voter_of: Vec<ShardId>,
    /// It has answered this process, so what it said is no leftover from before.
    pub has_answered: bool,
    /// That answer.
    pub answer: Option<Echo>,
    /// What it last said it had counted of us, even if it has restarted since.
    pub counted: Option<u64>,
    /// How often its heartbeat has come from another process than the one before.
    pub restarts: u64,
    /// The first of those processes.
    pub first_boot: BootId,
    /// When the last of them was first heard.
    pub since_us: u64,
    pub heard_us: u64,
    /// By its clock.
    pub sent_us: u64,
    /// `None` until it has answered.
    pub clock: Option<PeerClock>,
}

impl Peer {
    /// `last` is what was known of it until this heartbeat.
    pub fn new(
        heartbeat: &Heartbeat,
        last: Option<&Peer>,
        opinion: Opinion,
        answer: Option<Echo>,
        heard_us: u64,
    ) -> Peer {
        let restarts = |last: &Peer| last.restarts + u64::from(last.boot.id != heartbeat.boot.id);
        Peer {
            region: heartbeat.region,
            boot: heartbeat.boot,
            opinion,
            phase: heartbeat.phase,
            may_bootstrap: heartbeat.may_bootstrap,
            is_before_deadline: heartbeat.is_before_deadline,
            wants_bootstrap: heartbeat.wants_bootstrap,
            health: heartbeat.health.clone(),
            lag: heartbeat.lag,
            config_hash: heartbeat.config_hash,
            first_config: heartbeat.first_config.clone(),
            map_version: heartbeat.knows.map(|(_, version)| version),
            voter_of: heartbeat.voter_of.clone(),
            has_answered: answer.is_some(),
            answer,
            counted: answer.map(|echo| echo.restarts).or(last.and_then(|last| last.counted)),
            restarts: last.map_or(0, restarts),
            first_boot: last.map_or(heartbeat.boot.id, |last| last.first_boot),
            since_us: last
                .filter(|last| last.boot.id == heartbeat.boot.id)
                .map_or(heard_us, |last| last.since_us),
            heard_us,
            sent_us: heartbeat.sent_us,
            clock: last.and_then(|last| last.clock),
        }
    }

    pub fn echo(&self, now_us: u64, restarts: u64, is_seated: bool) -> Echo {
        let held_us = now_us.saturating_sub(self.heard_us);
        let opinion = match self.opinion {
            Opinion::Vouch if !is_seated => Opinion::Unseated,
            opinion => opinion,
        };
        Echo { boot: self.boot.id, sent_us: self.sent_us, held_us, opinion, restarts }
    }
}
