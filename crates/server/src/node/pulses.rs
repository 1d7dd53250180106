//! Sends this node's [pulses](Pulses) while it leads, and watches those of the other leaders.
//!
//! It has a thread of its own, since the node's driver may wait for the disk, and a busy node's
//! timers for its rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{PULSE_US, Pulse, Pulses};
use onetrip_protocol::version::Version;
use parking_lot::Mutex;

use super::{NodeMessage, Server};
use crate::shards::ReplicaStatus;

/// The pulses go on for so long after a handoff, until every follower knows the new leader.
const AFTER_LEADING_US: u64 = 1_000_000;

pub struct PulseWatch {
    /// The replicas are told of a change while it is locked, so that they hear of them in order.
    incoming: Mutex<Pulses>,
    /// Each node that is sent pulses, with its present one and the time until which it is.
    outgoing: Mutex<Vec<(NodeId, Pulse, u64)>>,
}

impl PulseWatch {
    pub fn new(election_timeout_us: u64) -> PulseWatch {
        PulseWatch { incoming: Pulses::new(election_timeout_us).into(), outgoing: Mutex::default() }
    }
}

impl Server {
    fn awake_us(&self) -> u64 {
        self.shards.clock().read().awake_us()
    }

    pub fn hear_pulse(&self, from: NodeId, pulse: Pulse) {
        let mut pulses = self.pulses.incoming.lock();
        if pulses.hear(self.awake_us(), from, pulse) {
            self.shards.peer_heard_again(from);
        }
    }

    /// Takes up which shards this node leads, and how far apart the regions are. Call it several
    /// times a second.
    pub fn direct_pulses(&self, replicas: &[ReplicaStatus]) {
        let (state, now_us) = (self.node_state(), self.awake_us());
        let Some(map) = state.map.as_ref().filter(|_| self.version.has(Version::V0_7)) else {
            return;
        };
        let regions = (&state.geography, map.copies());
        self.pulses.incoming.lock().follow(regions, |node| Some(map.node(node)?.region));

        let led = replicas.iter().filter(|it| it.status.is_leader);
        let mut followers: BTreeSet<_> =
            led.flat_map(|it| &it.status.voters).map(|it| it.node()).collect();
        followers.retain(|node| *node != self.id && state.up.contains(node));
        let mut outgoing = self.pulses.outgoing.lock();
        outgoing.retain_mut(|(node, _, until_us)| {
            if followers.remove(node) {
                *until_us = now_us + AFTER_LEADING_US;
            }
            now_us < *until_us
        });
        let pulse = Pulse { series: rand::random() };
        outgoing.extend(followers.into_iter().map(|it| (it, pulse, now_us + AFTER_LEADING_US)));
    }
}

pub fn start(server: Arc<Server>) -> std::io::Result<()> {
    thread::Builder::new().name("pulses".into()).spawn(move || run(&server)).map(drop)
}

fn run(server: &Server) {
    let mut beat_at_us = 0;
    loop {
        let now_us = server.awake_us();
        if now_us >= beat_at_us {
            beat_at_us = (now_us + 1).next_multiple_of(PULSE_US);
            for &(node, pulse, _) in server.pulses.outgoing.lock().iter() {
                server.send(node, &NodeMessage::Pulse(pulse));
            }
        }
        let mut pulses = server.pulses.incoming.lock();
        pulses.check(server.awake_us(), |suspicion| {
            tracing::info!(node = suspicion.node, "a leading node has missed its pulses");
            server.shards.peer_suspected(suspicion)
        });
        let wake_at_us = pulses.due_us().map_or(beat_at_us, |due_us| due_us.min(beat_at_us));
        drop(pulses);
        thread::sleep(Duration::from_micros(wake_at_us.saturating_sub(server.awake_us())));
    }
}
