//! The clock of the node's state machine, which its peers' timestamps set forward after a freeze.
//! After a long one, they restart the node.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use onetrip_driver::{Clock, Uptime};
use onetrip_protocol::calendar::Calendar;
use onetrip_protocol::ids::{NodeId, Now};
use onetrip_protocol::node::{BootId, LongFreeze, PeerClock, Timestamp};
use onetrip_transport::Timekeeper;
use parking_lot::{Mutex, RwLock};

use super::fail_stop::FailStop;
use crate::node::Server;

pub struct NodeClock {
    clock: Arc<Clock>,
    /// The process's time awake at which the state machine's is zero.
    started_us: u64,
    boot: BootId,
    peers: RwLock<HashMap<NodeId, PeerClock>>,
    freeze: Mutex<LongFreeze>,
    /// With one region, no other replica could remember what this node has forgotten.
    has_other_copies: bool,
    fail_stop: Arc<FailStop>,
}

impl NodeClock {
    /// Starts from zero, and has the server's links carry timestamps.
    pub fn start(server: &Server, fail_stop: Arc<FailStop>) -> Arc<NodeClock> {
        let clock = Arc::new(NodeClock {
            clock: server.shards.clock().clone(),
            started_us: server.shards.clock().read().awake_us(),
            boot: server.endpoint.identity().boot,
            peers: RwLock::default(),
            freeze: Mutex::default(),
            has_other_copies: server.config.regions.len() > 1,
            fail_stop,
        });
        server.endpoint.receipts().keep_time_with(clock.clone());
        clock
    }

    pub fn read(&self) -> Now {
        let clocks = self.clock.read();
        Now { mono_us: clocks.mono_us - self.started_us, ..clocks }
    }

    /// The state machine's time when the process had been awake for that long.
    pub fn since_start_us(&self, awake_us: u64) -> u64 {
        awake_us.saturating_sub(self.started_us)
    }

    pub fn uptime(&self, mono_us: u64) -> Uptime {
        self.clock.started() + Duration::from_micros(self.started_us + mono_us)
    }

    /// Has the whole process go by the state machine's calendar.
    pub fn set_calendar(&self, calendar: Calendar) {
        self.clock.set_calendar(calendar, self.started_us);
    }

    pub fn set_peers(&self, peers: impl Iterator<Item = (NodeId, PeerClock)>) {
        let peers = peers.collect();
        *self.peers.write() = peers;
    }
}

impl Timekeeper for NodeClock {
    fn show(&self) -> Timestamp {
        Timestamp::new(self.boot, self.read().awake_us())
    }

    fn hear(&self, from: NodeId, stamp: Timestamp) {
        // The lock is never given back after a long freeze, which stops the other links too.
        let mut freeze = self.freeze.lock();
        let (peer, now) = (self.peers.read().get(&from).copied(), self.read());
        let Some(mono_us) = peer.and_then(|peer| peer.catch_up_us(stamp, now)) else { return };
        self.uptime(mono_us).catch_up();
        if freeze.is_shown_by(now, mono_us) && self.has_other_copies {
            self.fail_stop.restart(
                "this machine was frozen for over a second, so it may have \
                 been reverted to a snapshot",
            );
        }
    }
}
