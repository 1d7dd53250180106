//! The input of the thread that runs the node's state machine.

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{Bootstrap, BootstrapRequest, ClusterMap, Heartbeat, LostData};
use tokio::sync::mpsc;

pub enum Event {
    /// With the process's time awake when it arrived, in microseconds.
    Heartbeat(Box<Heartbeat>, u64),
    Connected(NodeId),
    /// A node of another cluster is at this peer's address.
    OtherCluster(NodeId),
    Map(ClusterMap),
    Bootstrap(BootstrapRequest, mpsc::Sender<Bootstrap>),
    /// Answers whether the node was waiting.
    TrustDisk {
        date_ms: Option<u64>,
        lost: Vec<LostData>,
        answer: mpsc::Sender<bool>,
    },
    Leave,
    /// Answers whether the peers that stay have heard of that.
    MayStop(mpsc::Sender<bool>),
    /// The replicas have stopped for good. Answers once the note of that is saved.
    Stopped(mpsc::Sender<()>),
}
