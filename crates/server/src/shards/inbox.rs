//! What waits for one worker.
//!
//! Messages wait undecoded, in four queues with a bound each. A worker takes all the control
//! traffic in every round but only a portion of the rest, so a flood of requests can neither push
//! out a heartbeat nor delay it by more than a round.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Instant;

use onetrip_commands::limits::TRANSACTION_BYTES;
use onetrip_driver::Waiter;
use onetrip_pacing::Pacer;
use onetrip_protocol::ids::{ClientId, NodeId, ShardId};
use onetrip_protocol::memory::{Held, Part};
use onetrip_protocol::message::Lane;
use onetrip_protocol::worker::Order;
use onetrip_transport::{Addressee, Frame, NODE_CHANNEL};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::event::Event;
use super::status::ShardsStats;

pub const MAX_WORKERS: usize = u128::BITS as usize;

/// Witnesses' records share each fsync with log entries. When a stalled log arrives all at once,
/// they must not wait behind the whole of it.
const LOG_BYTES_A_SYNC: usize = 512 << 10;
/// About a millisecond of work.
const CLIENT_BYTES_A_ROUND: usize = 128 << 10;
/// Many times what the replicas run in a round. A backlog must form in the sessions, which refuse
/// whoever has caused it, and not here, where everybody would wait behind it.
const ORDERS_A_ROUND: usize = 16 << 10;
/// What the lists of orders keep of the room that a burst has given them.
const KEPT_ORDERS: usize = 512;
/// Answers are asked for, and one that is dropped costs a retry. A few may be megabytes long.
const LEAST_ANSWERS_BOUND_BYTES: usize = 64 << 20;
/// A message costs memory and time even when it is empty.
const OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub enum Source {
    Peer(NodeId, Lane),
    Client(ClientId),
    /// That node's replicas and its gateway, speaking to this node's sessions.
    Answers(NodeId),
}

impl Source {
    /// A frame between two nodes has items of two sources.
    fn sends(self, to: Addressee) -> bool {
        matches!(self, Source::Answers(_)) != (to == Addressee::Node)
    }
}

/// Part of a frame. All its messages are for this worker, and from this source.
pub struct Arrival {
    pub source: Source,
    pub frame: Frame,
    pub at: Instant,
    /// What it is charged.
    bytes: usize,
    /// Set if it found its queue full.
    loan: Option<Loan>,
}

/// Room that all of a node's workers share, for the recovery lane's messages that find their queue
/// full. One transaction's values all go to one worker, and may be many times its own room. Nothing
/// sends them again, so the transaction would fail after a second.
struct Overflow {
    bytes: AtomicUsize,
    bound_bytes: usize,
}

struct Loan(Arc<Overflow>, usize);

impl Overflow {
    fn lend(self: &Arc<Overflow>, bytes: usize) -> Option<Loan> {
        let loan = Loan(self.clone(), bytes);
        (self.bytes.fetch_add(bytes, Relaxed) < self.bound_bytes).then_some(loan)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, Relaxed);
    }
}

/// One round's input.
#[derive(Default)]
pub struct RoundInput {
    pub events: Vec<Event>,
    pub orders: Vec<(ShardId, Order<Waiter>)>,
    /// The messages for the sessions.
    pub answers: Vec<Arrival>,
    /// Those for the replicas.
    pub arrivals: Vec<Arrival>,
    /// The log traffic taken since the worker last set this to zero.
    pub log_bytes: usize,
    /// The disk is behind, so replicas get only control traffic. A worker that blocked on the disk
    /// would miss its heartbeats, and lose its shards by elections when it could have handed them
    /// over.
    pub is_control_only: bool,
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

    fn is_full(&self) -> bool {
        self.bytes >= self.bound_bytes
    }

    fn push(&mut self, arrival: Arrival) {
        // `take` goes by bytes, so it would leave an arrival of none behind for ever.
        assert!(arrival.bytes > 0);
        if self.is_full() && arrival.loan.is_none() {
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
    /// Never dropped. The gateway's budget bounds the commands that are under way.
    orders: VecDeque<(ShardId, Order<Waiter>)>,
    answers: Queue,
    control: Queue,
    log: Queue,
    clients: Queue,
    /// The worker's thread, if it has found nothing to do.
    sleeper: Option<Thread>,
    held: Held,
}

impl Waiting {
    /// True if some were left behind.
    fn take_for_sessions(&mut self, round: &mut RoundInput) -> bool {
        self.answers.take(4 * CLIENT_BYTES_A_ROUND, &mut round.answers);
        round.orders.extend(self.orders.drain(..self.orders.len().min(ORDERS_A_ROUND)));
        if self.orders.is_empty() {
            self.orders.shrink_to(KEPT_ORDERS);
            round.orders.shrink_to(KEPT_ORDERS);
        }
        self.held.set(self.answers.bytes + self.log.bytes + self.clients.bytes);
        self.answers.bytes + self.orders.len() > 0
    }

    fn has_nothing_for(&self, round: &RoundInput) -> bool {
        let log_bytes = if round.log_bytes < LOG_BYTES_A_SYNC { self.log.bytes } else { 0 };
        let data_bytes = if round.is_control_only { 0 } else { log_bytes + self.clients.bytes };
        self.events.is_empty()
            && self.orders.is_empty()
            && self.answers.bytes + self.control.bytes + data_bytes == 0
    }
}

pub struct Inbox {
    waiting: Mutex<Waiting>,
    overflow: Arc<Overflow>,
    pacer: Arc<Pacer>,
}

impl Inbox {
    /// One for each of a node's workers, which divide `bound_bytes` among them.
    pub fn for_workers(count: usize, bound_bytes: usize, pacer: &Arc<Pacer>) -> Vec<Arc<Inbox>> {
        let shared_bytes = (bound_bytes / 16 * 3).max(2 * TRANSACTION_BYTES);
        let overflow = Arc::new(Overflow { bytes: 0.into(), bound_bytes: shared_bytes });
        let new = |_| Arc::new(Inbox::new(bound_bytes / count, overflow.clone(), pacer.clone()));
        (0..count).map(new).collect()
    }

    fn new(bound_bytes: usize, overflow: Arc<Overflow>, pacer: Arc<Pacer>) -> Inbox {
        // Clients let a queue of over a second build up before they refuse, and a dropped request
        // costs more.
        let [control, log, clients] = [1, 5, 7].map(|parts| Queue::new(bound_bytes / 16 * parts));
        let answers = Queue::new((bound_bytes / 16 * 3).max(LEAST_ANSWERS_BOUND_BYTES));
        let (events, orders) = Default::default();
        let held = Held::new(Part::Requests, 0);
        let waiting =
            Waiting { events, orders, answers, control, log, clients, sleeper: None, held };
        Inbox { waiting: Mutex::new(waiting), overflow, pacer }
    }

    pub fn tell(&self, event: Event) {
        let mut waiting = self.waiting.lock();
        waiting.events.push(event);
        self.wake(waiting);
    }

    fn push(&self, arrival: Arrival) {
        let mut waiting = self.waiting.lock();
        match arrival.source {
            Source::Peer(_, Lane::Control) => waiting.control.push(arrival),
            Source::Peer(_, Lane::Recovery) if waiting.log.is_full() => {
                waiting.log.push(Arrival { loan: self.overflow.lend(arrival.bytes), ..arrival })
            }
            Source::Peer(..) => waiting.log.push(arrival),
            Source::Answers(_) => waiting.answers.push(arrival),
            Source::Client(_) => waiting.clients.push(arrival),
        }
        self.wake(waiting);
    }

    /// Whether there is nothing for `round`. If so, the next input unparks the calling thread.
    pub fn awaits_input(&self, round: &RoundInput) -> bool {
        let mut waiting = self.waiting.lock();
        waiting.sleeper = waiting.has_nothing_for(round).then(thread::current);
        waiting.sleeper.is_some()
    }

    /// Fills `round`. True if messages were left behind.
    pub fn take(&self, round: &mut RoundInput) -> bool {
        let mut waiting = self.waiting.lock();
        round.events.append(&mut waiting.events);
        waiting.control.take(usize::MAX, &mut round.arrivals);
        waiting.take_for_sessions(round);
        if round.is_control_only {
            return !waiting.has_nothing_for(round);
        }
        let log_bytes = waiting.log.bytes;
        waiting.log.take(LOG_BYTES_A_SYNC.saturating_sub(round.log_bytes), &mut round.arrivals);
        round.log_bytes += log_bytes - waiting.log.bytes;
        waiting.clients.take(CLIENT_BYTES_A_ROUND, &mut round.arrivals);
        !waiting.has_nothing_for(round)
    }

    /// As [`Inbox::take`], but it leaves all that is for the replicas.
    pub fn take_for_sessions(&self, round: &mut RoundInput) -> bool {
        self.waiting.lock().take_for_sessions(round)
    }

    pub fn count_drops(&self, stats: &mut ShardsStats) {
        let waiting = self.waiting.lock();
        stats.dropped_client_batches += waiting.clients.dropped;
        stats.dropped_peer_batches += waiting.control.dropped + waiting.log.dropped;
    }

    fn wake(&self, mut waiting: MutexGuard<Waiting>) {
        let sleeper = waiting.sleeper.take();
        drop(waiting);
        sleeper.into_iter().for_each(|thread| self.pacer.wake_for_work(thread));
    }
}

/// Gives each order to its shard's worker, whose inbox is locked once for all of them.
pub fn give<'a>(
    inboxes: &'a [Arc<Inbox>],
    worker_of: impl Fn(ShardId) -> usize,
    orders: &mut Vec<(ShardId, Order<Waiter>)>,
) {
    // Several threads give at once, so each locks the inboxes in the order of their numbers.
    let wanted = orders.iter().fold(0, |set, order| set | 1_u128 << worker_of(order.0));
    let lock = |(worker, inbox): (usize, &'a Arc<Inbox>)| {
        (wanted >> worker & 1 == 1).then(|| inbox.waiting.lock())
    };
    let mut locked = SmallVec::<[_; 16]>::from_iter(inboxes.iter().enumerate().map(lock));
    for order in orders.drain(..) {
        locked[worker_of(order.0)].as_mut().expect("it is wanted").orders.push_back(order);
    }
    for (inbox, waiting) in inboxes.iter().zip(locked) {
        waiting.into_iter().for_each(|waiting| inbox.wake(waiting));
    }
}

/// Gives each worker the parts of `frame` that are for it.
pub fn deliver(
    inboxes: &[Arc<Inbox>],
    worker_of: impl Fn(ShardId) -> usize,
    source: Source,
    frame: &Frame,
) {
    let mut arrived = None;
    frame.cut(
        |item| (source.sends(item.to) && item.shard != NODE_CHANNEL).then(|| worker_of(item.shard)),
        |worker, frame, items| {
            let bytes = frame.size_bytes() + items * OVERHEAD_BYTES;
            let at = *arrived.get_or_insert_with(Instant::now);
            inboxes[worker].push(Arrival { source, frame, at, bytes, loan: None });
        },
    );
}

#[cfg(test)]
mod tests {
    use onetrip_transport::Batch;

    use super::*;

    #[test]
    fn a_flood_of_requests_neither_drops_nor_delays_a_heartbeat() {
        let inboxes = Inbox::for_workers(1, 2 << 20, &Arc::default());
        let request = Frame::from(Batch::of(0, &vec![0u8; 1000]));
        (0..5000).for_each(|_| deliver(&inboxes, |_| 0, Source::Client(7), &request));
        deliver(&inboxes, |_| 0, Source::Peer(1, Lane::Control), &Batch::of(0, &()).into());

        let (mut round, mut stats) = (RoundInput::default(), ShardsStats::default());
        assert!(inboxes[0].take(&mut round));
        assert!(matches!(round.arrivals[0].source, Source::Peer(1, Lane::Control)));
        assert!(round.arrivals.len() < 200);
        inboxes[0].count_drops(&mut stats);
        assert!(stats.dropped_client_batches > 3900);
        assert_eq!(stats.dropped_peer_batches, 0);
    }

    #[test]
    fn a_transactions_values_reach_a_worker_that_has_little_room_of_its_own() {
        let inboxes = Inbox::for_workers(16, 16 << 20, &Arc::default());
        let value = Frame::from(Batch::of(0, &"x".repeat(1 << 20)));
        let dropped_of = |worker: usize, count| {
            let source = Source::Peer(1, Lane::Recovery);
            (0..count).for_each(|_| deliver(&inboxes, |_| worker, source, &value));
            let mut stats = ShardsStats::default();
            inboxes[worker].count_drops(&mut stats);
            stats.dropped_peer_batches
        };
        assert_eq!([dropped_of(0, 9), dropped_of(1, 3)], [0, 2]);
        (0..9).for_each(|_| _ = inboxes[0].take(&mut RoundInput::default()));
        assert_eq!(dropped_of(2, 9), 0);
    }
}
