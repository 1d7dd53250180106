//! What the services need of their node: its replicas, its client, and lines to other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use onetrip_commands::awaited::Awaited;
use onetrip_commands::{Cells, Executor};
use onetrip_driver::Client;
use onetrip_protocol::ids::{Index, NodeId, ShardId, Term};
use onetrip_transport::{BoxFuture, NodeIdentity};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::line::Line;

/// Work that may wait for the disk.
pub type ReadJob = Box<dyn FnOnce(&mut Executor) + Send>;

/// The server around the services. No call may block.
pub trait Host: Send + Sync + 'static {
    /// Where the leaders of this node look for waiters.
    fn awaited(&self) -> &Awaited;

    /// The nodes that are heard from, this one included.
    fn nodes_up(&self) -> Vec<NodeId>;

    /// If this node does not reach `peer`: the nodes that reach both, by the length of the way.
    fn relays_to(&self, peer: NodeId) -> Vec<NodeId>;

    /// Whether a majority of regions has lately shown this node that its map is current.
    fn has_lease(&self) -> bool;

    /// The leader of each shard that has a replica here, as far as that replica knows.
    fn leaders(&self) -> BTreeMap<ShardId, NodeId>;

    /// Stores all that the shard's replica has committed, and freezes its cells. `None` if there is
    /// no replica, or it has committed nothing after the index.
    fn checkpoint(&self, shard: ShardId, after: Index) -> BoxFuture<Option<Checkpoint>>;

    /// Runs the job on a thread that no write waits for, or drops it if too many are waiting.
    fn read(&self, job: ReadJob);
}

/// A shard as of one committed entry.
pub struct Checkpoint {
    /// That entry's term and index.
    pub entry: (Term, Index),
    /// The latest date by which a leader had expired keys.
    pub expired_by_ms: u64,
    /// The cells, which later entries do not change.
    pub cells: Arc<dyn Cells + Send + Sync>,
    /// The data of the entries since the last checkpoint, unless some have left memory.
    pub entries: Option<Vec<Bytes>>,
}

pub(crate) struct Node {
    pub identity: NodeIdentity,
    pub client: Client,
    pub host: Box<dyn Host>,
    /// A peer has said that this node is no longer in the cluster.
    pub is_removed: AtomicBool,
    pub dialed: Mutex<BTreeMap<NodeId, Arc<Line>>>,
    /// Takes new lines, to be connected and run.
    pub dialer: mpsc::UnboundedSender<Arc<Line>>,
}

impl Node {
    /// The line on which this node asks things of `peer`. It is dialed when first needed.
    pub fn line_to(&self, peer: NodeId) -> Arc<Line> {
        let mut dialed = self.dialed.lock();
        if let Some(line) = dialed.get(&peer).filter(|line| !line.is_closed()) {
            return line.clone();
        }
        let line = self.dial(peer);
        dialed.insert(peer, line.clone());
        line
    }

    /// A new line to `peer`, which nobody else uses.
    pub fn dial(&self, peer: NodeId) -> Arc<Line> {
        self.run(Line::new(peer))
    }

    /// Has a new line connected and run.
    pub fn run(&self, line: Arc<Line>) -> Arc<Line> {
        _ = self.dialer.send(line.clone());
        line
    }

    /// The node that holds this region's replica of the shard, unless the region has only gateways.
    pub fn owner(&self, shard: ShardId) -> Option<NodeId> {
        self.client.map().owners(shard).get(usize::from(self.identity.region)).copied()
    }
}
