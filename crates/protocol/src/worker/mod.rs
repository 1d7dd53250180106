//! A share of a node's shards, with each one's replica and the node's own sessions with it.
//!
//! One thread runs a worker at a time, so nothing here has a lock. It works in *rounds*. The host
//! takes the input that is waiting, reads its clocks, and calls [`Worker::begin_round`]. It then
//! hands over that input, and calls [`Worker::end_round`]. A round looks only at the shards that
//! had input or are due, so an idle shard costs nothing between ticks.
//!
//! The clocks must be read after the input was taken. A leader judges deadlines by that time, and
//! a session takes it for a time by which the leader's word of its clock had come.
//!
//! - `replicas` steps and flushes the replicas, and `reply_pause` holds their answers for a backup.
//! - `requests` gives clients' messages to the replicas.
//! - `sessions` carries out the [dispatcher's](crate::dispatcher) orders.
//! - `joining` makes one request of a pipeline's reads of one tag.
//! - `local` carries messages between the two, which therefore are never encoded.
//! - `credits` grants credit for the replicas, and spends it for the sessions.
//! - `relay` carries them between nodes whose link is down.
//! - `scripts` leaves scripts' sources out of the writes that go to other nodes.
//! - `clock` tells the time to the lease holders on the region's other nodes.
//! - `parking` lets another worker run the sessions while a replica is stuck.
//! - `io` is the contract with the host, which is the server or the simulator.

mod clock;
mod credits;
mod io;
mod joining;
mod local;
mod parking;
mod relay;
mod replicas;
mod reply_pause;
mod requests;
mod scripts;
mod sessions;

use std::collections::BTreeSet;

pub use self::io::{Host, News, Order, Route};
pub use self::joining::Joined;
use self::local::Local;
pub use self::parking::Parked;
use self::replicas::Hosted;
use self::requests::Queued;
use self::scripts::{HeldScripts, SentScripts};
use self::sessions::Client;
use crate::calendar::ClusterTime;
use crate::credits::Pool;
use crate::ids::{ClientId, NodeId, ShardId};
use crate::node::BootId;
use crate::prefetch::prefetch_whole;
use crate::settings::LiveSettings;
use crate::transaction::Token;
use crate::{client, replica};

/// `T` is a token that a caller gets back with its command's outcome.
pub struct Worker<T> {
    /// The node and its client, unless it runs only replicas or only sessions.
    own: Option<(NodeId, ClientId)>,
    time: ClusterTime,
    /// Names this process to the lease holders that borrow its clock.
    boot: Option<BootId>,
    live: Option<LiveSettings>,
    replicas: ByShard<Hosted>,
    clients: ByShard<Client<T>>,
    /// It has sessions, but not now. Their answers wait in `local`.
    are_sessions_parked: bool,
    /// The replicas that have been stepped since their last flush.
    unflushed: Vec<ShardId>,
    /// When each replica wants a flush without further input, if it does.
    due: BTreeSet<(u64, ShardId)>,
    /// The sessions that have work left for the end of the round.
    unfinished: Vec<ShardId>,
    /// A bit for each shard whose sessions this round has fetched from memory. Some share one.
    prefetched: [u64; 8],
    local: Local,
    /// Invariant: there are none between rounds.
    queued: Option<Box<Queued>>,
    pool: Pool,
    /// See [`Worker::set_requests_wait_us`]. With it is the time at which that was said.
    requests_wait_us: (u64, u64),
    sent_scripts: SentScripts,
    held_scripts: HeldScripts,
    /// Both are empty between steps, so all shards share them and they stay in the cache.
    replica_out: replica::Outbox,
    client_out: client::Outbox<Token<T>>,
}

impl<T> Worker<T> {
    /// One with no shards yet. Requests to the `own` node and answers to its client stay within it.
    pub fn new(own: Option<(NodeId, ClientId)>, time: ClusterTime) -> Self {
        Worker {
            own,
            time,
            boot: None,
            live: None,
            replicas: ByShard(Vec::new()),
            clients: ByShard(Vec::new()),
            are_sessions_parked: false,
            unflushed: Vec::new(),
            due: BTreeSet::new(),
            unfinished: Vec::new(),
            prefetched: [0; _],
            local: Local::default(),
            queued: None,
            pool: Pool::default(),
            requests_wait_us: (0, 0),
            sent_scripts: SentScripts::default(),
            held_scripts: HeldScripts::default(),
            replica_out: replica::Outbox::default(),
            client_out: client::Outbox::default(),
        }
    }

    /// Sets the time of every step from here on.
    pub fn begin_round(&mut self, time: ClusterTime) {
        assert!(time.now.mono_us >= self.time.now.mono_us, "the monotonic clock went back");
        (self.time, self.prefetched) = (time, [0; _]);
    }

    /// Runs all timers. Call it every [`TICK_US`](crate::settings::TICK_US), after the round's
    /// input, so that a worker that was held up hears its leaders before it doubts them.
    pub fn tick(&mut self, host: &mut impl Host<T>) {
        self.held_scripts.tick(self.time.now.mono_us);
        let is_short = self.is_short_of_credit();
        self.surroundings_mut().for_each(|(_, it)| it.is_short_of_credit = is_short);
        for shard in self.replicas.shards() {
            self.replicas.prefetch_after(shard);
            self.step(host, shard, |replica, cx| replica.tick(cx));
        }
        self.tick_sessions(host);
    }

    /// The sessions' part of [`Worker::tick`], for a host that [parks](Parked) them.
    pub fn tick_sessions(&mut self, host: &mut impl Host<T>) {
        self.sent_scripts.tick(self.time.now.mono_us);
        self.client_out.lanes.tick(self.time.now.mono_us);
        for shard in self.clients.shards() {
            self.clients.prefetch_after(shard);
            self.tick_sessions_with(host, shard);
        }
    }

    /// Turns all that the round has set in motion into messages, tasks and outcomes.
    pub fn end_round(&mut self, host: &mut impl Host<T>) {
        self.finish_sessions(host);
        self.deliver_local_requests(host);
        self.run_requests(host);
        self.flush_replicas(host);
        self.deliver_local_answers(host);
        self.finish_sessions(host);
    }

    /// When it needs a round even if no input comes, not counting ticks.
    pub fn due_us(&self) -> Option<u64> {
        match self.local.has_work() || !self.unflushed.is_empty() {
            true => Some(self.time.now.mono_us),
            false => self.due.first().map(|&(due_us, _)| due_us),
        }
    }
}

/// Other workers' shards stay empty.
struct ByShard<V>(Vec<Option<Box<V>>>);

impl<V> ByShard<V> {
    fn insert(&mut self, shard: ShardId, value: V) {
        let place = usize::from(shard);
        self.0.resize_with(self.0.len().max(place + 1), || None);
        assert!(self.0[place].replace(Box::new(value)).is_none(), "shard {shard} runs already");
    }

    fn remove(&mut self, shard: ShardId) -> Option<Box<V>> {
        self.0.get_mut(usize::from(shard))?.take()
    }

    fn get(&self, shard: ShardId) -> Option<&V> {
        self.0.get(usize::from(shard))?.as_deref()
    }

    fn get_mut(&mut self, shard: ShardId) -> Option<&mut V> {
        self.0.get_mut(usize::from(shard))?.as_deref_mut()
    }

    /// If `shard` has a value, starts to fetch all of the next one.
    fn prefetch_after(&self, shard: ShardId) {
        if let Some([Some(_), later @ ..]) = self.0.get(usize::from(shard)..) {
            later.iter().flatten().take(1).for_each(|next| prefetch_whole(&**next));
        }
    }

    /// Every shard that may have a value.
    fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.0.len() as ShardId
    }

    fn iter(&self) -> impl Iterator<Item = (ShardId, &V)> {
        (0..).zip(&self.0).filter_map(|(shard, place)| Some((shard, place.as_deref()?)))
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut V)> {
        (0..).zip(&mut self.0).filter_map(|(shard, place)| Some((shard, place.as_deref_mut()?)))
    }
}

/// Most of an outbox's lists are empty after most steps, and draining even those takes time.
#[inline(always)]
fn take_each<T>(items: &mut Vec<T>, take: impl FnMut(T)) {
    if !items.is_empty() {
        items.drain(..).for_each(take);
    }
}
