//! Serves the callers that wait for the keys of the shards which this node leads.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_commands::blocking::{self, Source};
use onetrip_driver::{Pending, Sent, StreamId};
use onetrip_protocol::entry;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::queue::Queue;
use super::waiters::{RETRY_AFTER, final_reply};
use crate::line::Line;
use crate::message::{Answer, Message, Wait};
use crate::node::Node;

const TICK: Duration = Duration::from_millis(100);

/// A line's id, and the number of a request on it.
type WaiterId = (u64, u64);
/// [`Wait::since`] comes first, so this sorts by turn.
type Place = ((u64, u64), WaiterId);

pub struct Queues {
    node: Arc<Node>,
    state: Mutex<State>,
    /// By shard. Workers lock only these, since `state` is held for long when many wait.
    watches: Vec<Mutex<Watch>>,
    has_work: Notify,
}

#[derive(Default)]
struct Watch {
    /// Those that have a queue.
    sources: HashSet<Source>,
    /// Their lengths that the log has shown and their queues have yet to learn, oldest first.
    lengths: Vec<(Source, usize)>,
}

#[derive(Default)]
struct State {
    waiters: BTreeMap<WaiterId, (Arc<Line>, Wait)>,
    /// Each with the stream that keeps its pops in order.
    queues: HashMap<Source, (Queue<Place>, StreamId)>,
    /// The queues that may want a pop.
    hungry: HashSet<Source>,
}

impl Queues {
    pub fn new(node: Arc<Node>) -> Queues {
        let watches = (0..node.client.map().shards()).map(|_| Mutex::default()).collect();
        Queues { node, state: Mutex::default(), watches, has_work: Notify::new() }
    }

    fn shard_of(&self, source: &Source) -> ShardId {
        source.key.shard(self.watches.len() as u16)
    }

    fn watch_of(&self, source: &Source) -> &Mutex<Watch> {
        &self.watches[usize::from(self.shard_of(source))]
    }

    pub fn handle_wait(self: &Arc<Self>, line: &Arc<Line>, number: u64, wait: Wait) {
        let (state, id) = (&mut *self.state.lock(), (line.id, number));
        let (queue, _) = state.queues.entry(wait.source.clone()).or_insert_with(|| {
            // From now on the log is watched. A read finds what came before.
            self.watch_of(&wait.source).lock().sources.insert(wait.source.clone());
            let stream = StreamId::fresh();
            tokio::spawn(self.clone().read_length(wait.source.clone(), stream));
            (Queue::new(), stream)
        });
        queue.join((wait.since, id));
        self.review(state, &wait.source);
        state.waiters.insert(id, (line.clone(), wait));
    }

    pub fn handle_withdraw(&self, line: &Line, number: u64) {
        self.remove(&mut self.state.lock(), (line.id, number));
    }

    pub fn handle_closed(&self, line: &Line) {
        let state = &mut *self.state.lock();
        while let Some((&id, _)) = state.waiters.range((line.id, 0)..(line.id + 1, 0)).next() {
            self.remove(state, id);
        }
    }

    /// Runs on a worker's thread, so it only takes notes.
    pub fn note_entries<'a>(&self, shard: ShardId, entries: impl Iterator<Item = &'a [u8]>) {
        let Watch { sources, lengths } = &mut *self.watches[usize::from(shard)].lock();
        if sources.is_empty() {
            return;
        }
        let shown = entries.flat_map(entry::effects).flat_map(Source::lengths);
        lengths.extend(shown.filter(|(source, _)| sources.contains(source)));
        if !lengths.is_empty() {
            self.has_work.notify_one();
        }
    }

    fn learn_lengths(&self, state: &mut State) {
        for watch in &self.watches {
            let lengths = std::mem::take(&mut watch.lock().lengths);
            for (source, length) in lengths {
                let Some((queue, _)) = state.queues.get_mut(&source) else { continue };
                queue.note_change(length);
                self.review(state, &source);
            }
        }
    }

    pub async fn keep_serving(self: Arc<Self>) {
        let mut checked_lead = Instant::now();
        loop {
            _ = timeout(TICK, self.has_work.notified()).await;
            let state = &mut *self.state.lock();
            self.learn_lengths(state);
            if !state.queues.is_empty() && checked_lead.elapsed() >= TICK / 2 {
                checked_lead = Instant::now();
                self.send_away_unless_leading(state);
            }
            for source in std::mem::take(&mut state.hungry) {
                self.begin_pops(state, source);
            }
        }
    }

    /// Waiters in two places would be served out of turn, and a follower can miss entries.
    fn send_away_unless_leading(&self, state: &mut State) {
        let leaders = self.node.host.leaders();
        let leads = |shard: ShardId| leaders.get(&shard) == Some(&self.node.identity.node);
        if (0..).zip(&self.watches).all(|(shard, it)| leads(shard) || it.lock().sources.is_empty())
        {
            return;
        }
        let mut leaving = Vec::new();
        for (&id, (line, wait)) in &state.waiters {
            let shard = self.shard_of(&wait.source);
            let (queue, _) = state.queues.get_mut(&wait.source).expect("each waiter has one");
            if !leads(shard) && queue.leave(&(wait.since, id)) {
                line.send(&Message::Answer(id.1, Answer::Elsewhere(leaders.get(&shard).copied())));
                leaving.push(id);
            }
        }
        leaving.into_iter().for_each(|id| self.remove(state, id));
    }

    fn begin_pops(self: &Arc<Self>, state: &mut State, source: Source) {
        let Some((queue, stream)) = state.queues.get_mut(&source) else { return };
        for (_, id) in queue.begin_pops(|(_, id)| state.waiters[id].0.is_responsive()) {
            let pending = self.submit(*stream, &state.waiters[&id]);
            tokio::spawn(self.clone().finish_pop(source.clone(), id, queue.changes(), pending));
        }
        // Those that were passed over are looked at again with the next tick.
        if queue.wants_pop() {
            state.hungry.insert(source);
        }
    }

    /// Its deadline counts from a time at which the caller was still waiting. So once a caller has
    /// had an answer, or has lost its line, its pop takes effect within the usual time or never.
    fn submit(&self, stream: StreamId, (line, wait): &(Arc<Line>, Wait)) -> Pending {
        self.node.client.submit_on_at(stream, wait.attempt.clone(), Sent::after(line.heard_until()))
    }

    async fn finish_pop(
        self: Arc<Self>,
        source: Source,
        id: WaiterId,
        changes: u64,
        mut pending: Pending,
    ) {
        // A pop that has failed may have taken an element, which only a repeat can tell.
        let reply: Option<Bytes> = loop {
            if let Some(reply) = final_reply(pending.await) {
                break Some(reply);
            }
            sleep(RETRY_AFTER).await;
            let state = self.state.lock();
            let Some(waiter) = state.waiters.get(&id) else { break None };
            pending = self.submit(state.queues[&source].1, waiter);
        };
        let state = &mut *self.state.lock();
        let (queue, _) = state.queues.get_mut(&source).expect("its pop has kept it");
        queue.end_pop();
        match reply {
            Some(reply) if blocking::found_nothing(&reply) => {
                queue.note_found(0, changes);
                state.waiters.get(&id).inspect(|(_, wait)| queue.join((wait.since, id)));
            }
            Some(reply) if let Some((line, _)) = state.waiters.remove(&id) => {
                line.send(&Message::Answer(id.1, Answer::Served(reply)));
            }
            _ => {}
        }
        self.review(state, &source);
    }

    /// `stream` tells the queue from a later one of the same key.
    async fn read_length(self: Arc<Self>, source: Source, stream: StreamId) {
        loop {
            let reply = final_reply(self.node.client.submit(source.length_command()).await);
            {
                let state = &mut *self.state.lock();
                let queue = state.queues.get_mut(&source).filter(|(_, own)| *own == stream);
                let Some((queue, _)) = queue else { return };
                if let Some(reply) = reply {
                    let length = if let Reply::Int(it) = Reply::decode(&reply) { it } else { 0 };
                    queue.note_found(length as usize, 0);
                    return self.review(state, &source);
                }
            }
            sleep(RETRY_AFTER).await;
        }
    }

    fn remove(&self, state: &mut State, id: WaiterId) {
        if let Some((_, wait)) = state.waiters.remove(&id)
            && let Some((queue, _)) = state.queues.get_mut(&wait.source)
        {
            queue.leave(&(wait.since, id));
            self.review(state, &wait.source);
        }
    }

    /// Called after each change of a queue.
    fn review(&self, state: &mut State, source: &Source) {
        let (queue, _) = &state.queues[source];
        if queue.is_unused() {
            state.queues.remove(source);
            let mut watch = self.watch_of(source).lock();
            watch.sources.remove(source);
            // A later queue would take these for newer than what it reads.
            watch.lengths.retain(|(other, _)| other != source);
        } else if queue.wants_pop() {
            state.hungry.insert(source.clone());
            self.has_work.notify_one();
        }
    }
}
