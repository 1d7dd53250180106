//! The input of the thread that runs the node's state machine.

use std::time::Instant;

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{Bootstrap, BootstrapRequest, ClusterMap, Heartbeat};
use tokio::sync::mpsc;

pub enum Event {
    Heartbeat(Box<Heartbeat>, Instant),
    Connected(NodeId),
    /// A node of another cluster is at this peer's address.
    OtherCluster(NodeId),
    Map(ClusterMap),
    Bootstrap(BootstrapRequest, mpsc::Sender<Bootstrap>),
    /// Answers whether the node was waiting.
    TrustDisk {
        date_ms: Option<u64>,
        answer: mpsc::Sender<bool>,
    },
    Leave,
    /// Answers whether the peers that stay have heard of that.
    MayStop(mpsc::Sender<bool>),
}
