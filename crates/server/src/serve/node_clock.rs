//! The clock of the node's state machine, which its peers' timestamps set forward after a freeze.
//! After a long one, they restart the node.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use onetrip_driver::{Clock, Uptime};
use onetrip_protocol::calendar::Calendar;
use onetrip_protocol::ids::{NodeId, Now};
use onetrip_protocol::node::{BootId, LongSleep, PeerClock, Timestamp};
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
    /// `None` with one region, where no other replica could remember what this node has forgotten.
    long_sleep: Option<Mutex<LongSleep>>,
    fail_stop: Arc<FailStop>,
}

impl NodeClock {
    /// Starts from zero, and has the server's links carry timestamps.
    pub fn start(server: &Server, fail_stop: Arc<FailStop>) -> Arc<NodeClock> {
        let clocks = server.shards.clock().read();
        let clock = Arc::new(NodeClock {
            clock: server.shards.clock().clone(),
            started_us: clocks.awake_us(),
            boot: server.endpoint.identity().boot,
            peers: RwLock::default(),
            long_sleep: (server.config.regions.len() > 1).then(|| LongSleep::new(clocks).into()),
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
        let peer = self.peers.read().get(&from).copied();
        if let Some(mono_us) = peer.and_then(|peer| peer.catch_up_us(stamp, self.read())) {
            self.uptime(mono_us).catch_up();
        }
        // The lock is never given back after a long sleep, which stops the other links too.
        if let Some(mut sleep) = self.long_sleep.as_ref().map(Mutex::lock)
            && sleep.is_shown_by(self.clock.read())
        {
            self.fail_stop.restart(format_args!(
                "this machine was frozen or suspended for over a second, and may \
                 have been reverted to a snapshot"
            ));
        }
    }
}
