//! Runs an [`Usher`] for each key that pops wait for at this node.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::awaited::{self, Try, TryId};
use onetrip_commands::blocking::Source;
use onetrip_commands::restore::{GATE_CELL, Gate, GateState};
use onetrip_commands::turn::{self, Fold, View};
use onetrip_commands::{Command, Placement};
use onetrip_driver::{Sent, StreamId, Uptime};
use onetrip_protocol::entry;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::transaction::TRIES_STREAM;
use onetrip_protocol::usher::{Action, Seat, Tried, Usher};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::insisting::leave_receipt;
use super::waiters::{RETRY_AFTER, final_reply};
use crate::line::Line;
use crate::message::{Answer, Guest, Message};
use crate::node::Node;

const TICK: Duration = Duration::from_millis(50);
const POLL_ALL_EVERY: Duration = Duration::from_secs(60);

pub struct Ushers {
    node: Arc<Node>,
    state: Mutex<State>,
    /// By shard. Workers lock only these, since `state` is held for long when many wait.
    watches: Vec<Mutex<Watch>>,
    has_work: Notify,
    /// Keeps the tries on each tag in order.
    stream: StreamId,
    /// The ushers' times count from this.
    began: Uptime,
}

#[derive(Default)]
struct Watch {
    /// Those that have an usher, if this node leads their shard.
    sources: HashSet<Source>,
    /// The last that the log has shown of them, which their ushers have yet to learn.
    views: HashMap<Source, View>,
    /// The log has shown a restore, which ends every wait.
    is_restored: bool,
}

#[derive(Default)]
struct State {
    ushers: HashMap<Source, Usher>,
    /// A seat is the id of its guest's line, and the number of its request there.
    guests: BTreeMap<Seat, (Arc<Line>, Guest)>,
    /// The ushers that have had an event since their last poll.
    woken: HashSet<Source>,
    unsettled: HashSet<Source>,
    leaders: BTreeMap<ShardId, NodeId>,
}

impl State {
    fn wake(&mut self, source: &Source) -> Option<&mut Usher> {
        self.woken.insert(source.clone());
        self.ushers.get_mut(source)
    }

    fn remove(&mut self, seat: Seat, answer: Option<Answer>) {
        let has_ended = matches!(answer, Some(Answer::Served(_)));
        self.remove_as(seat, answer, has_ended);
    }

    fn remove_as(&mut self, seat: Seat, answer: Option<Answer>, has_ended: bool) {
        let Some((line, guest)) = self.guests.remove(&seat) else { return };
        answer.into_iter().for_each(|answer| line.send(&Message::Answer(seat.1, answer)));
        if let Some(usher) = self.wake(&guest.source) {
            usher.set_expected(seat, guest.id, false);
            usher.handle_leave(seat, has_ended);
        }
    }

    fn remove_all(&mut self, is_leaving: impl Fn(&Source) -> bool, answer: impl Fn() -> Answer) {
        let leaving = self.guests.iter().filter(|(_, (_, guest))| is_leaving(&guest.source));
        for seat in Vec::from_iter(leaving.map(|(&seat, _)| seat)) {
            self.remove(seat, Some(answer()));
        }
    }
}

/// Lets the leader run the command ahead of a write that waits for it, unless it spans shards. Its
/// submission may be stuck behind that very write.
pub(super) fn show_to_leader(
    node: &Node,
    command: &Command,
    places: Vec<(Source, awaited::WaiterId)>,
    offered: Uptime,
) -> Option<TryId> {
    let client = &node.client;
    let Placement::Shard(shard) = command.placement(client.map().shards()) else { return None };
    let left = client.request_timeout().saturating_sub(offered.elapsed());
    let until_ms = client.date_ms() + left.as_millis() as u64;
    let attempt = command.clone().dated(client.date_ms());
    Some(node.host.awaited().add_try(shard, Try { attempt, until_ms, places }))
}

impl Ushers {
    pub fn new(node: Arc<Node>) -> Ushers {
        let watches = (0..node.client.map().shards()).map(|_| Mutex::default()).collect();
        let (state, has_work) = Default::default();
        Ushers { node, state, watches, has_work, stream: StreamId::fresh(), began: Uptime::now() }
    }

    fn shard_of(&self, source: &Source) -> ShardId {
        source.key.shard(self.watches.len() as u16)
    }

    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    /// Has the ushers polled after `event`.
    fn handle(&self, event: impl FnOnce(&mut State)) {
        event(&mut self.state.lock());
        self.has_work.notify_one();
    }

    fn seat(
        &self,
        line: &Arc<Line>,
        number: u64,
        guest: Guest,
        tell: fn(&mut Usher, Seat, &Guest),
    ) {
        self.handle(|state| {
            let seat = (line.id, number);
            tell(state.ushers.entry(guest.source.clone()).or_default(), seat, &guest);
            state.woken.insert(guest.source.clone());
            state.guests.insert(seat, (line.clone(), guest));
        });
    }

    pub fn handle_attend(&self, line: &Arc<Line>, number: u64, guest: Guest) {
        self.seat(line, number, guest, |usher, seat, Guest { id, since, spans_shards, .. }| {
            usher.handle_attend(seat, (since.0, since.1 as u16, *id), *spans_shards)
        });
    }

    pub fn handle_expect(&self, line: &Arc<Line>, number: u64, guest: Guest) {
        self.seat(line, number, guest, |usher, seat, it| usher.set_expected(seat, it.id, true));
    }

    pub fn handle_ended(&self, line: &Line, number: u64) {
        self.handle(|state| state.remove_as((line.id, number), None, true));
    }

    pub fn handle_take(&self, line: &Line, number: u64, attempt: Command) {
        self.handle(|state| {
            let seat = (line.id, number);
            let source = state.guests.get(&seat).map(|(_, guest)| guest.source.clone());
            if let Some(usher) = source.and_then(|source| state.wake(&source)) {
                usher.handle_accept(seat, attempt);
            }
        });
    }

    pub fn handle_withdraw(&self, line: &Line, number: u64) {
        self.handle(|state| state.remove((line.id, number), None));
    }

    pub fn handle_closed(&self, line: &Line) {
        self.handle(|state| {
            while let Some((&seat, _)) = state.guests.range((line.id, 0)..(line.id + 1, 0)).next() {
                state.remove(seat, None);
            }
        });
    }

    /// Runs on a worker's thread, so it only takes notes.
    pub fn note_entries<'a>(&self, shard: ShardId, entries: impl Iterator<Item = &'a [u8]>) {
        let Watch { sources, views, is_restored } = &mut *self.watches[usize::from(shard)].lock();
        if sources.is_empty() {
            return;
        }
        for effect @ (cell, value) in entries.flat_map(entry::effects) {
            views.extend(View::shown_by(effect, |source| sources.contains(source)));
            *is_restored |= cell == GATE_CELL
                && value.and_then(GateState::decode).is_some_and(GateState::is_incomplete);
        }
        if !views.is_empty() || *is_restored {
            self.has_work.notify_one();
        }
    }

    pub async fn keep_serving(self: Arc<Self>) {
        let (mut ticked, mut polled_all, mut pause) = (Uptime::now(), Uptime::now(), TICK);
        loop {
            let unattended = tokio::select! {
                sources = poll_fn(|cx| self.node.host.awaited().poll_unattended(cx)) => sources,
                _ = timeout(pause, self.has_work.notified()) => HashSet::new(),
            };
            let state = &mut *self.state.lock();
            for source in unattended {
                state.ushers.entry(source.clone()).or_default();
                state.woken.insert(source);
            }
            self.learn_from_log(state);
            if !state.ushers.is_empty() && ticked.elapsed() >= TICK {
                ticked = Uptime::now();
                if self.follow_leaders(state) || polled_all.elapsed() >= POLL_ALL_EVERY {
                    polled_all = ticked;
                    state.woken.extend(state.ushers.keys().cloned());
                }
                state.woken.extend(state.unsettled.drain());
                for (source, view) in self.node.host.awaited().take_held_views() {
                    if let Some(usher) = state.wake(&source) {
                        usher.handle_held(view);
                    }
                }
            }
            for source in std::mem::take(&mut state.woken) {
                self.poll(state, source);
            }
            pause = if state.ushers.is_empty() { POLL_ALL_EVERY } else { TICK };
        }
    }

    fn learn_from_log(&self, state: &mut State) {
        for (shard, watch) in (0..).zip(&self.watches) {
            if std::mem::take(&mut watch.lock().is_restored) {
                self.end_waits(state, shard);
            }
            let views = std::mem::take(&mut watch.lock().views);
            for (source, view) in views {
                if let Some(usher) = state.wake(&source) {
                    usher.handle_logged(view);
                }
            }
        }
    }

    /// No request from before a restore may run after it. It also empties the lines.
    fn end_waits(&self, state: &mut State, shard: ShardId) {
        state.remove_all(|it| self.shard_of(it) == shard, || Answer::Served(Gate::refusal()));
        for (source, usher) in state.ushers.iter_mut().filter(|it| self.shard_of(it.0) == shard) {
            usher.handle_logged(View::default());
            state.woken.insert(source.clone());
        }
    }

    /// Returns whether any shard has another leader. While a shard moves, that may be a node which
    /// the map does not name, and of which its guests must therefore be told.
    fn follow_leaders(&self, state: &mut State) -> bool {
        let (leaders, map) = (self.node.host.leaders(), self.node.client.map());
        for (&shard, &leader) in &leaders {
            if leader != self.node.identity.node && !map.owners(shard).contains(&leader) {
                state.remove_all(
                    |it| self.shard_of(it) == shard,
                    || Answer::Elsewhere(Some(leader)),
                );
            }
        }
        std::mem::replace(&mut state.leaders, leaders) != state.leaders
    }

    fn poll(self: &Arc<Self>, state: &mut State, source: Source) {
        let Some(usher) = state.ushers.get_mut(&source) else { return };
        let shard = self.shard_of(&source);
        let leads = state.leaders.get(&shard) == Some(&self.node.identity.node);
        usher.set_leading(leads);
        let actions = usher.poll(self.now_us(), |seat| state.guests[&seat].0.has_fallen_silent());
        let stream = if usher.runs_transactions() { StreamId(TRIES_STREAM) } else { self.stream };
        let is_finished = usher.is_finished();
        self.node.host.awaited().set_attended(&source, !is_finished);
        {
            // From now on the log is watched. A read finds what came before.
            let mut watch = self.watches[usize::from(shard)].lock();
            if leads && !is_finished {
                watch.sources.insert(source.clone());
            } else {
                watch.sources.remove(&source);
                watch.views.remove(&source);
            }
        }
        if is_finished {
            state.ushers.remove(&source);
        } else if !usher.is_settled() {
            state.unsettled.insert(source.clone());
        }
        for action in actions {
            match action {
                Action::Read(asked_us) => {
                    _ = tokio::spawn(self.clone().read(source.clone(), asked_us))
                }
                Action::Offer(seat) => {
                    state.guests[&seat].0.send(&Message::Answer(seat.1, Answer::Offer));
                }
                Action::Run(seat, attempt, offered_us) => {
                    let offered = self.began + Duration::from_micros(offered_us);
                    self.run_try(seat, state.guests[&seat].clone(), (stream, attempt), offered);
                }
                Action::Dismiss(seat) => state.remove(seat, Some(Answer::Elsewhere(None))),
                Action::Fold(fold) => self.fold(source.clone(), fold),
                Action::PassOver(ids) => {
                    let command = turn::pass_over(&source.key, &ids, self.node.client.date_ms());
                    tokio::spawn(self.keep_up(command));
                }
            }
        }
    }

    /// Gives the reply, unless it is not known, and whether the leader has run the command too. The
    /// deadline counts from `offered`. If that run ends a wait, `note_end` is called without delay.
    fn submit<F: FnMut()>(
        &self,
        (stream, command): (StreamId, Command),
        offered: Uptime,
        mut note_end: F,
    ) -> impl Future<Output = (Option<Bytes>, bool)> + use<F> {
        let (node, sent) = (self.node.clone(), Sent::after(offered));
        let is_plain = stream == self.stream;
        let shown =
            is_plain.then(|| show_to_leader(&node, &command, Vec::new(), offered)).flatten();
        let pending = node.client.submit_on_at(stream, command, sent);
        async move {
            let mut reply = pin!(async {
                let reply = final_reply(pending.await);
                if reply.is_none() {
                    // Held writes may have filled the session, and then only the leader can run it.
                    sleep(RETRY_AFTER).await;
                }
                reply
            });
            loop {
                let reply = timeout(RETRY_AFTER, &mut reply).await;
                if shown.is_some_and(|shown| node.host.awaited().take_ended(shown)) {
                    note_end();
                }
                if let Ok(reply) = reply {
                    return (reply, shown.is_some_and(|it| !node.host.awaited().remove_try(it)));
                }
            }
        }
    }

    fn keep_up(&self, command: Command) -> impl Future<Output = (Option<Bytes>, bool)> + use<> {
        self.submit((self.stream, command), Uptime::now(), || {})
    }

    fn fold(self: &Arc<Self>, source: Source, fold: Fold) {
        let command = fold.command(&source, self.node.client.date_ms());
        let (ushers, pending) = (self.clone(), self.keep_up(command));
        tokio::spawn(async move {
            pending.await;
            ushers.handle(|state| {
                if let Some(usher) = state.wake(&source) {
                    usher.handle_folded(ushers.now_us(), fold.seen);
                }
            });
        });
    }

    fn run_try(
        self: &Arc<Self>,
        seat: Seat,
        (line, guest): (Arc<Line>, Guest),
        (stream, attempt): (StreamId, Command),
        offered: Uptime,
    ) {
        let (ushers, keys, id) = (self.clone(), attempt.keys.clone(), guest.id);
        let note_end = move || {
            ushers.handle(|state| {
                for source in keys.iter().cloned().flat_map(Source::both) {
                    state.wake(&source).into_iter().for_each(|usher| usher.handle_ended(id));
                }
            })
        };
        let (ushers, pending) =
            (self.clone(), self.submit((stream, attempt.clone()), offered, note_end));
        tokio::spawn(async move {
            // The leader's own run may have come after one that has missed.
            let (reply, was_run) = pending.await;
            let reply = reply.filter(|reply| !(was_run && turn::still_waits(reply)));
            let (tried, answer) = match &reply {
                Some(reply) if turn::still_waits(reply) => (Tried::Missed, Answer::Missed),
                Some(reply) if guest.source.is_passed_over_in(reply) => {
                    (Tried::Elsewhere, Answer::Served(reply.clone()))
                }
                Some(reply) => (Tried::Ended, Answer::Served(reply.clone())),
                None => (Tried::Unknown, Answer::Elsewhere(None)),
            };
            ushers.handle(|state| {
                line.send(&Message::Answer(seat.1, answer));
                if let Some(usher) = state.wake(&guest.source) {
                    usher.handle_tried(ushers.now_us(), seat, tried);
                }
                if tried != Tried::Missed {
                    state.guests.remove(&seat);
                }
            });
            if let Some(reply) = reply.filter(|_| tried != Tried::Missed) {
                leave_receipt(&ushers.node, &line, (&attempt, guest.since), &reply).await;
            }
        });
    }

    async fn read(self: Arc<Self>, source: Source, asked_us: u64) {
        while self.state.lock().ushers.contains_key(&source) {
            let reply = self.node.client.submit(View::command(&source)).await.map(|it| it.reply);
            if reply.as_ref().is_ok_and(|reply| *reply == Gate::refusal()) {
                return self.handle(|state| self.end_waits(state, self.shard_of(&source)));
            }
            if let Some(view) = reply.ok().as_ref().and_then(View::from_reply) {
                return self.handle(|state| {
                    if let Some(usher) = state.wake(&source) {
                        usher.handle_read(asked_us, view);
                    }
                });
            }
            sleep(RETRY_AFTER).await;
        }
    }
}
