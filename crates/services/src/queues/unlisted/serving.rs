//! Serves the callers that wait for the keys of the shards which this node leads.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::awaited::{TryId, WaiterId};
use onetrip_commands::blocking::{self, Source};
use onetrip_commands::restore::{GATE_CELL, Gate, GateState};
use onetrip_commands::turn::View;
use onetrip_commands::{Command, Key, Reply};
use onetrip_driver::{Pending, Sent, StreamId, Uptime};
use onetrip_protocol::entry;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::offers::{LOG_LAG, Offer, Offers};
use super::queue::Queue;
use super::standbys::Standbys;
use crate::line::Line;
use crate::message::{Answer, Message, Standby, Wait};
use crate::node::Node;
use crate::queues::insisting::leave_receipt;
use crate::queues::ushers::show_to_leader;
use crate::queues::waiters::{RETRY_AFTER, final_reply};

const TICK: Duration = Duration::from_millis(100);

/// [`Wait::since`] comes first, so this sorts by turn. The id is that of the waiter's line, and the
/// number of its request there.
pub(super) type Place = ((u64, u64), WaiterId);

pub struct Queues {
    node: Arc<Node>,
    state: Mutex<State>,
    /// By shard. Workers lock only these, since `state` is held for long when many wait.
    watches: Vec<Mutex<Watch>>,
    has_work: Notify,
    /// Keeps the tries on each tag in order.
    stream: StreamId,
}

#[derive(Default)]
struct Watch {
    /// Those that have a queue.
    sources: HashSet<Source>,
    /// Their lengths that the log has shown and their queues have yet to learn, oldest first.
    lengths: Vec<(Source, usize)>,
    /// The log has shown a restore, which ends every wait.
    is_restored: bool,
}

#[derive(Default)]
struct State {
    waiters: BTreeMap<WaiterId, Waiter>,
    /// The same, by token. A repeat may wait beside the send that its caller has left.
    by_token: BTreeSet<(Key, WaiterId)>,
    counters: HashMap<Source, Counter>,
    /// The queues that may want a pop.
    hungry: HashSet<Source>,
    offers: Offers,
    standbys: Standbys,
    yields: BTreeMap<WaiterId, Yield>,
    /// Counts the turns of [`Queues::keep_serving`] that have ended.
    round: u64,
}

/// A [`Message::Yield`] that has no answer yet.
struct Yield {
    line: Arc<Line>,
    sources: Vec<Source>,
    since: (u64, u64),
    round: u64,
}

struct Waiter {
    line: Arc<Line>,
    wait: Wait,
    /// From an offer until its try has ended.
    has_offer: bool,
}

/// Where one key's waiters are served.
struct Counter {
    queue: Queue<Place>,
    /// Its first waiter, which tells it from a later one of the same key.
    opener: WaiterId,
}

impl Wait {
    fn token(&self) -> Key {
        self.attempt.keys.last().expect("a try has a token").clone()
    }

    /// The part of [`State::by_token`] that has all the places of its pop.
    fn places(&self) -> RangeInclusive<(Key, WaiterId)> {
        (self.token(), (0, 0))..=(self.token(), (u64::MAX, u64::MAX))
    }
}

impl State {
    /// Whether the pop has keys for which it does not wait at this node.
    fn waits_elsewhere(&self, wait: &Wait) -> bool {
        let keys = wait.attempt.keys.len() - 1;
        self.by_token.range(wait.places()).count() < keys && keys > 1
    }

    fn answer_yields(&mut self) {
        self.yields.retain(|&(_, number), Yield { line, sources, since, round }| {
            let mut counters = sources.iter().filter_map(|source| self.counters.get(source));
            let waits = counters.any(|it| it.queue.is_serving_before((*since, (0, 0)), *round));
            if !waits {
                line.send(&Message::Answer(number, Answer::Clear));
            }
            waits
        });
    }
}

impl Queues {
    pub fn new(node: Arc<Node>) -> Queues {
        let watches = (0..node.client.map().shards()).map(|_| Mutex::default()).collect();
        Queues {
            node,
            state: Mutex::default(),
            watches,
            has_work: Notify::new(),
            stream: StreamId::fresh(),
        }
    }

    fn shard_of(&self, source: &Source) -> ShardId {
        source.key.shard(self.watches.len() as u16)
    }

    fn watch_of(&self, source: &Source) -> &Mutex<Watch> {
        &self.watches[usize::from(self.shard_of(source))]
    }

    pub fn handle_wait(self: &Arc<Self>, line: &Arc<Line>, number: u64, mut wait: Wait) {
        let (state, id) = (&mut *self.state.lock(), (line.id, number));
        if let Some((_, other)) = state.by_token.range(wait.places()).next_back()
            && state.waiters[other].wait.attempt == wait.attempt
        {
            wait.attempt = state.waiters[other].wait.attempt.clone();
        }
        let counter = state.counters.entry(wait.source.clone()).or_insert_with(|| {
            // From now on the log is watched. A read finds what came before.
            self.watch_of(&wait.source).lock().sources.insert(wait.source.clone());
            tokio::spawn(self.clone().read_length(wait.source.clone(), id));
            Counter { queue: Queue::new(), opener: id }
        });
        counter.queue.join((wait.since, id));
        self.node.host.awaited().join(&wait.source, id, wait.since.0);
        self.review(state, &wait.source);
        state.by_token.insert((wait.token(), id));
        let line = line.clone();
        state.waiters.insert(id, Waiter { line, wait, has_offer: false });
    }

    pub fn handle_standby(&self, line: &Arc<Line>, number: u64, standby: Standby) {
        self.state.lock().standbys.add(self.node.host.awaited(), line, number, standby);
    }

    pub fn handle_accept(&self, line: &Line, number: u64) {
        let state = &mut *self.state.lock();
        if let Some(waiter) = state.waiters.get(&(line.id, number)) {
            state.offers.accept((waiter.wait.since, (line.id, number)));
            self.has_work.notify_one();
        }
    }

    pub fn handle_yield(
        &self,
        line: &Arc<Line>,
        number: u64,
        sources: Vec<Source>,
        since: (u64, u64),
    ) {
        let leaders = self.node.host.leaders();
        let leader =
            sources.first().and_then(|source| leaders.get(&self.shard_of(source)).copied());
        if leader != Some(self.node.identity.node) {
            return line.send(&Message::Answer(number, Answer::Elsewhere(leader)));
        }
        let state = &mut *self.state.lock();
        let asked = Yield { line: line.clone(), sources, since, round: state.round };
        state.yields.insert((line.id, number), asked);
        self.has_work.notify_one();
    }

    pub fn handle_withdraw(&self, line: &Line, number: u64) {
        let (state, id) = (&mut *self.state.lock(), (line.id, number));
        state.yields.remove(&id);
        state.standbys.remove(self.node.host.awaited(), id..=id);
        self.remove(state, id);
    }

    pub fn handle_closed(&self, line: &Line) {
        let (state, ids) = (&mut *self.state.lock(), (line.id, 0)..=(line.id, u64::MAX));
        while let Some((&id, _)) = state.waiters.range(ids.clone()).next() {
            self.remove(state, id);
        }
        state.standbys.remove(self.node.host.awaited(), ids);
    }

    /// Runs on a worker's thread, so it only takes notes.
    pub fn note_entries<'a>(&self, shard: ShardId, entries: impl Iterator<Item = &'a [u8]>) {
        let Watch { sources, lengths, is_restored } = &mut *self.watches[usize::from(shard)].lock();
        if sources.is_empty() {
            return;
        }
        for effect @ (cell, value) in entries.flat_map(entry::effects) {
            lengths.extend(
                View::shown_by(effect, |it| sources.contains(it))
                    .map(|(source, view)| (source, view.length)),
            );
            *is_restored |= cell == GATE_CELL
                && value.and_then(GateState::decode).is_some_and(GateState::is_incomplete);
        }
        if !lengths.is_empty() || *is_restored {
            self.has_work.notify_one();
        }
    }

    fn learn_from_replicas(&self, state: &mut State) {
        for (shard, watch) in (0..).zip(&self.watches) {
            if std::mem::take(&mut watch.lock().is_restored) {
                self.end_waits(state, |source| self.shard_of(source) == shard);
            }
            let lengths = std::mem::take(&mut watch.lock().lengths);
            for (source, length) in lengths {
                let Some(counter) = state.counters.get_mut(&source) else { continue };
                counter.queue.note_change(length);
                self.review(state, &source);
            }
        }
        for source in self.node.host.awaited().take_held() {
            state.counters.get_mut(&source).into_iter().for_each(|it| it.queue.note_held());
            self.review(state, &source);
        }
    }

    /// No request from before a restore may run after it.
    fn end_waits(&self, state: &mut State, is_restored: impl Fn(&Source) -> bool) {
        let ended = state.waiters.iter().filter(|(_, waiter)| is_restored(&waiter.wait.source));
        for id in Vec::from_iter(ended.map(|(&id, _)| id)) {
            self.dismiss(state, id, Answer::Served(Gate::refusal()));
        }
    }

    pub async fn keep_serving(self: Arc<Self>) {
        let (mut checked_lead, mut pause) = (Uptime::now(), TICK);
        loop {
            _ = timeout(pause, self.has_work.notified()).await;
            let state = &mut *self.state.lock();
            self.learn_from_replicas(state);
            let is_idle = state.counters.is_empty() && state.standbys.is_empty();
            if !is_idle && checked_lead.elapsed() >= TICK / 2 {
                checked_lead = Uptime::now();
                self.direct_to_leaders(state);
            }
            for source in std::mem::take(&mut state.hungry) {
                self.make_offers(state, source);
            }
            for (place, offer) in state.offers.take_decided(|id| state.waiters.contains_key(id)) {
                self.act_on_offer(state, place, offer);
            }
            state.answer_yields();
            state.round += 1;
            pause = if state.offers.is_empty() { TICK } else { LOG_LAG };
        }
    }

    /// Waiters in two places would be served out of turn, and a follower can miss entries.
    fn direct_to_leaders(&self, state: &mut State) {
        let leaders = self.node.host.leaders();
        let leads = |shard: ShardId| leaders.get(&shard) == Some(&self.node.identity.node);
        let map = self.node.client.map();
        for shard in 0..map.shards() {
            if leads(shard) {
                state.standbys.call_in(shard);
            } else if !map.owners(shard).contains(&self.node.identity.node) {
                state.standbys.send_away(self.node.host.awaited(), shard);
            }
        }
        if (0..).zip(&self.watches).all(|(shard, it)| leads(shard) || it.lock().sources.is_empty())
        {
            return;
        }
        let mut leaving = Vec::new();
        for (&id, Waiter { wait, .. }) in &state.waiters {
            let shard = self.shard_of(&wait.source);
            let counter = state.counters.get_mut(&wait.source).expect("each waiter has one");
            if !leads(shard) && counter.queue.leave(&(wait.since, id)) {
                leaving.push((id, Answer::Elsewhere(leaders.get(&shard).copied())));
            }
        }
        leaving.into_iter().for_each(|(id, answer)| self.dismiss(state, id, answer));
    }

    /// Offers each element to a waiter.
    fn make_offers(&self, state: &mut State, source: Source) {
        let Some(counter) = state.counters.get_mut(&source) else { return };
        let oldest_absent = state.standbys.oldest(&source);
        // A pop takes from one key, so a second offer to it would keep an element from the others.
        let is_free = |(since, id): &Place| {
            let Waiter { line, wait, .. } = &state.waiters[id];
            line.is_responsive()
                && oldest_absent.is_none_or(|oldest| *since <= oldest)
                && state.by_token.range(wait.places()).all(|(_, it)| !state.waiters[it].has_offer)
        };
        let begun = counter.queue.begin_pops(state.round, is_free);
        // Waiters that were passed over are looked at again with the next tick.
        if counter.queue.wants_pop() {
            state.hungry.insert(source.clone());
        }
        for place @ (_, id) in begun {
            state.waiters.get_mut(&id).expect("it was in line").has_offer = true;
            let Waiter { line, wait, .. } = &state.waiters[&id];
            let ids = state.by_token.range(wait.places());
            let places = ids.map(|(_, id)| (state.waiters[id].wait.source.clone(), *id)).collect();
            line.send(&Message::Answer(id.1, Answer::Offer));
            let is_fallback = source.is_fallback_of(&wait.attempt);
            let waits_elsewhere = state.waits_elsewhere(wait);
            state.offers.add(
                place,
                Offer {
                    source: source.clone(),
                    places,
                    made: Uptime::now(),
                    is_accepted: false,
                    is_fallback,
                    waits_elsewhere,
                },
            );
        }
    }

    /// Runs the waiter's pop if it has accepted, and otherwise passes it over.
    fn act_on_offer(self: &Arc<Self>, state: &mut State, place @ (_, id): Place, offer: Offer) {
        let queue =
            &mut state.counters.get_mut(&offer.source).expect("its offer has kept it").queue;
        let Some(Waiter { line, wait, .. }) = state.waiters.get(&id).filter(|_| offer.is_accepted)
        else {
            queue.end_pop(&place, offer.waits_elsewhere);
            self.have_rejoin(state, id);
            return self.review(state, &offer.source);
        };
        let shown = show_to_leader(&self.node, &self.attempt_of(wait), offer.places, offer.made);
        let pending = self.submit(wait, offer.made);
        let waiter = (id, line.clone(), wait.clone());
        tokio::spawn(self.clone().finish_pop(waiter, queue.changes(), pending, shown));
    }

    fn attempt_of(&self, wait: &Wait) -> Command {
        blocking::in_turn(&wait.attempt)
    }

    /// Its deadline counts from a time after which the caller was still waiting.
    fn submit(&self, wait: &Wait, offered: Uptime) -> Pending {
        self.node.client.submit_on_at(self.stream, self.attempt_of(wait), Sent::after(offered))
    }

    async fn finish_pop(
        self: Arc<Self>,
        (id, line, wait): (WaiterId, Arc<Line>, Wait),
        changes: u64,
        pending: Pending,
        shown: Option<TryId>,
    ) {
        let reply = final_reply(pending.await);
        if reply.is_none() {
            sleep(RETRY_AFTER).await;
        }
        // The leader's own run may have come after the one that has found nothing.
        let was_run = shown.is_some_and(|shown| !self.node.host.awaited().remove_try(shown));
        let reply = reply.filter(|reply| !(was_run && blocking::found_nothing(reply)));
        // A try from before the upgrade was finalized is not known to have waited.
        let reply = reply.filter(|reply| *reply != blocking::DEFERRED.encode());
        self.end_pop(id, &wait, changes, reply.as_ref());
        if let Some(reply) = reply.filter(|reply| !blocking::found_nothing(reply)) {
            leave_receipt(&self.node, &line, (&wait.attempt, wait.since), &reply).await;
        }
    }

    fn end_pop(&self, id: WaiterId, wait: &Wait, changes: u64, reply: Option<&Bytes>) {
        let state = &mut *self.state.lock();
        let is_wasted = reply.is_some_and(|it| wait.source.is_passed_over_in(it))
            && state.waits_elsewhere(wait);
        let queue = &mut state.counters.get_mut(&wait.source).expect("its pop has kept it").queue;
        queue.end_pop(&(wait.since, id), is_wasted);
        match reply {
            Some(reply) if blocking::found_nothing(reply) => {
                queue.note_found(0, changes);
                if let Some(waiter) = state.waiters.get_mut(&id) {
                    waiter.has_offer = false;
                    queue.join((wait.since, id));
                    waiter.line.send(&Message::Answer(id.1, Answer::Missed));
                }
            }
            Some(reply) => {
                self.dismiss(state, id, Answer::Served(reply.clone()));
                while let Some(&(_, repeat)) = state.by_token.range(wait.places()).next() {
                    self.have_rejoin(state, repeat);
                }
            }
            None => self.have_rejoin(state, id),
        }
        self.review(state, &wait.source);
    }

    async fn read_length(self: Arc<Self>, source: Source, opener: WaiterId) {
        loop {
            let outcome = self.node.client.submit(source.length_command()).await;
            {
                let state = &mut *self.state.lock();
                let counter = state.counters.get_mut(&source).filter(|it| it.opener == opener);
                let Some(counter) = counter else { return };
                if outcome.as_ref().is_ok_and(|done| done.reply == Gate::refusal()) {
                    return self.end_waits(state, |it| self.shard_of(it) == self.shard_of(&source));
                }
                if let Some(reply) = final_reply(outcome) {
                    let length = if let Reply::Int(it) = Reply::decode(&reply) { it } else { 0 };
                    counter.queue.note_found(length as usize, 0);
                    return self.review(state, &source);
                }
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// A waiter that loses its place reads its token, and takes the same place again.
    fn have_rejoin(&self, state: &mut State, id: WaiterId) {
        self.dismiss(state, id, Answer::Elsewhere(Some(self.node.identity.node)));
    }

    fn dismiss(&self, state: &mut State, id: WaiterId, answer: Answer) {
        state.waiters.get(&id).inspect(|it| it.line.send(&Message::Answer(id.1, answer)));
        self.remove(state, id);
    }

    fn remove(&self, state: &mut State, id: WaiterId) {
        let Some(Waiter { wait, has_offer, .. }) = state.waiters.remove(&id) else { return };
        state.by_token.remove(&(wait.token(), id));
        self.node.host.awaited().leave(&wait.source, id);
        if has_offer {
            self.has_work.notify_one();
        }
        if let Some(counter) = state.counters.get_mut(&wait.source) {
            counter.queue.leave(&(wait.since, id));
            self.review(state, &wait.source);
        }
    }

    /// Called after each change of a queue.
    fn review(&self, state: &mut State, source: &Source) {
        let Some(Counter { queue, .. }) = state.counters.get(source) else { return };
        if queue.waiters() == 0 {
            state.counters.remove(source);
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
