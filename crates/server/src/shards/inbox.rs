//! What waits for one worker.
//!
//! Messages wait undecoded, in three queues with a bound each. A worker takes all the control traffic
//! in every turn but only a portion of the rest, so a flood of requests can neither push out a
//! heartbeat nor delay it by more than a turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_protocol::ids::{ClientId, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::message::Lane;
use onetrip_protocol::replica::Replica;
use onetrip_storage::{CellsId, Progress, Staged};
use onetrip_transport::Frame;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::ShardsStats;
use super::worker::World;

pub const MAX_WORKERS: usize = 64;

/// Witnesses' records share each fsync with log entries. When a stalled log arrives all at once, they
/// must not wait behind the whole of it.
const LOG_BYTES_A_SYNC: usize = 512 << 10;
/// About a millisecond of work.
const CLIENT_BYTES_A_TURN: usize = 128 << 10;

#[derive(Clone, Copy)]
pub enum Source {
    Peer(NodeId, Lane),
    Client(ClientId),
}

/// A frame with at least one message for this worker. Other workers may hold it too.
pub struct Arrival {
    pub source: Source,
    pub frame: Frame,
    pub at: Instant,
    /// This worker's share.
    bytes: usize,
}

/// Never dropped. Each answers a task of this worker or a call by the node, which bounds them.
pub enum Event {
    Open {
        shard: ShardId,
        replica: Box<Replica>,
        cells: CellsId,
    },
    World(Arc<World>),
    ClientConnected(ClientId),
    HungUp(NodeId),
    RequestDigest {
        shard: ShardId,
        id: u64,
    },
    Cut {
        shard: ShardId,
        id: u64,
        done: oneshot::Sender<bool>,
    },
    EndSilence {
        id: u64,
        seal: bool,
    },
    Synced(Vec<SyncedSave>),
    /// The id keeps a late answer from reaching the shard's next replica.
    Done {
        shard: ShardId,
        id: ReplicaId,
        what: Done,
    },
}

pub struct SyncedSave {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub number: u64,
    /// The cells that this save's snapshot replaced.
    pub replaced: Option<CellsId>,
}

pub enum Done {
    Checkpoint(CellsId, Progress),
    Warmed(u64),
    SnapshotSent { to: ReplicaId, ok: bool },
    SnapshotStaged(Box<StagedSnapshot>),
}

pub struct StagedSnapshot {
    pub from: ReplicaId,
    pub term: Term,
    pub state: Bytes,
    pub cells: Staged,
    /// Told once the replica has seen it.
    pub handled: oneshot::Sender<()>,
}

/// One turn's input.
#[derive(Default)]
pub struct Turn {
    pub events: Vec<Event>,
    pub arrivals: Vec<Arrival>,
    /// The log traffic taken since the worker last set this to zero.
    pub log_bytes: usize,
}

struct Queue {
    arrivals: VecDeque<Arrival>,
    bytes: usize,
    bound_bytes: usize,
    dropped: u64,
}

impl Queue {
    fn new(bound_bytes: usize) -> Queue {
        Queue { arrivals: VecDeque::new(), bytes: 0, bound_bytes, dropped: 0 }
    }

    fn push(&mut self, arrival: Arrival) {
        if self.bytes >= self.bound_bytes {
            self.dropped += 1;
        } else {
            self.bytes += arrival.bytes;
            self.arrivals.push_back(arrival);
        }
    }

    fn take(&mut self, portion_bytes: usize, into: &mut Vec<Arrival>) {
        let leave_bytes = self.bytes.saturating_sub(portion_bytes);
        while self.bytes > leave_bytes {
            let arrival = self.arrivals.pop_front().expect("its bytes are counted");
            self.bytes -= arrival.bytes;
            into.push(arrival);
        }
    }
}

struct Waiting {
    events: Vec<Event>,
    control: Queue,
    log: Queue,
    clients: Queue,
}

impl Waiting {
    fn has_nothing_for(&self, turn: &Turn) -> bool {
        let log_bytes = if turn.log_bytes < LOG_BYTES_A_SYNC { self.log.bytes } else { 0 };
        self.events.is_empty() && self.control.bytes + log_bytes + self.clients.bytes == 0
    }
}

pub struct Inbox {
    waiting: Mutex<Waiting>,
    /// Costs a sender nothing unless the worker is idle.
    filled: Condvar,
}

impl Inbox {
    pub fn new(bound_bytes: usize) -> Inbox {
        let [control, log, clients] = [1, 5, 2].map(|eighths| Queue::new(bound_bytes / 8 * eighths));
        Inbox {
            waiting: Mutex::new(Waiting { events: Vec::new(), control, log, clients }),
            filled: Condvar::new(),
        }
    }

    pub fn tell(&self, event: Event) {
        self.waiting.lock().events.push(event);
        self.filled.notify_one();
    }

    fn push(&self, arrival: Arrival) {
        let mut waiting = self.waiting.lock();
        match arrival.source {
            Source::Peer(_, Lane::Control) => waiting.control.push(arrival),
            Source::Peer(..) => waiting.log.push(arrival),
            Source::Client(_) => waiting.clients.push(arrival),
        }
        drop(waiting);
        self.filled.notify_one();
    }

    /// Fills `turn`, waiting up to `patience` if there is nothing. True if messages were left behind.
    pub fn take(&self, patience: Duration, turn: &mut Turn) -> bool {
        let mut waiting = self.waiting.lock();
        if waiting.has_nothing_for(turn) && !patience.is_zero() {
            self.filled.wait_for(&mut waiting, patience);
        }
        turn.events.append(&mut waiting.events);
        waiting.control.take(usize::MAX, &mut turn.arrivals);
        let log_bytes = waiting.log.bytes;
        waiting.log.take(LOG_BYTES_A_SYNC.saturating_sub(turn.log_bytes), &mut turn.arrivals);
        turn.log_bytes += log_bytes - waiting.log.bytes;
        waiting.clients.take(CLIENT_BYTES_A_TURN, &mut turn.arrivals);
        !waiting.has_nothing_for(turn)
    }

    pub fn count_drops(&self, stats: &mut ShardsStats) {
        let waiting = self.waiting.lock();
        stats.dropped_client_batches += waiting.clients.dropped;
        stats.dropped_peer_batches += waiting.control.dropped + waiting.log.dropped;
    }
}

/// Gives `frame` to each worker that has a message in it.
pub fn deliver(inboxes: &[Arc<Inbox>], source: Source, frame: &Frame) {
    // A message costs memory and time even when it is empty.
    const OVERHEAD_BYTES: usize = 64;
    let mut shares = [0; MAX_WORKERS];
    for (shard, message) in frame.slices() {
        shares[usize::from(shard) % inboxes.len()] += message.len() + OVERHEAD_BYTES;
    }
    let at = Instant::now();
    for (inbox, bytes) in inboxes.iter().zip(shares).filter(|&(_, bytes)| bytes > 0) {
        inbox.push(Arrival { source, frame: frame.clone(), at, bytes });
    }
}

#[cfg(test)]
mod tests {
    use onetrip_transport::Batch;

    use super::*;

    #[test]
    fn a_flood_of_requests_neither_drops_nor_delays_a_heartbeat() {
        let inboxes = [Arc::new(Inbox::new(4 << 20))];
        let request = Frame::from(Batch::of(0, &vec![0u8; 1000]));
        (0..5000).for_each(|_| deliver(&inboxes, Source::Client(7), &request));
        deliver(&inboxes, Source::Peer(1, Lane::Control), &Batch::of(0, &()).into());

        let (mut turn, mut stats) = (Turn::default(), ShardsStats::default());
        assert!(inboxes[0].take(Duration::ZERO, &mut turn));
        assert!(matches!(turn.arrivals[0].source, Source::Peer(1, Lane::Control)));
        assert!(turn.arrivals.len() < 200);
        inboxes[0].count_drops(&mut stats);
        assert!(stats.dropped_client_batches > 3900);
        assert_eq!(stats.dropped_peer_batches, 0);
    }
}
