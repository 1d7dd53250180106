//! Sends batches until they are answered, through as many nodes as that takes.
//!
//! A repeater borrows a link for as long as that owes it replies, and shares it with no other. So
//! one client's slow command or slow reading holds up nobody else. A client's state that lives in a
//! node, such as a WATCH or a subscription, *pins* a link.

mod leases;
mod replies;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::time::{Instant, Sleep, sleep};

use self::leases::Lease;
use crate::batch::{Batch, Form, Key};
use crate::cluster::Cluster;
use crate::link::Address;
use crate::profile::Profile;
use crate::request::Kind;
use crate::sender::Sender;
use crate::subscriptions::Subscriptions;
use crate::view::View;

/// How often waits are looked at, and how often if only pops and subscribers wait.
const TICK: Duration = Duration::from_millis(250);
const SLOW_TICK: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
/// So many other nodes are tried with no pause.
const QUICK_TRIES: u32 = 3;
/// A node that seems well, but has refused a batch for so long, may be unable to reach its leader.
const REFUSED_FOR: Duration = Duration::from_secs(3);
/// For a send's way to its node, which a node of 0.5.0 does not count against its deadline.
const SLACK: Duration = Duration::from_secs(1);
/// Whatever pause a refusal asks for, there is time for so many.
const LEAST_TRIES: u32 = 8;
/// The batches that a repeater makes itself belong to this pipeline.
const OWN_PIPELINE: u64 = u64::MAX;

/// How long to go on.
#[derive(Clone, Copy)]
pub struct Patience {
    /// A batch is given up when it has had no reply for so long.
    pub give_up_after: Duration,
    /// The longest pause before a repeat, unless an overloaded node asks for more.
    pub longest_pause: Duration,
}

/// What a repeater has for its caller. Bytes share a link's buffer, so copy what must be kept.
pub enum Event {
    /// The one reply of the request with this id. For a subscription it is all the confirmations.
    Reply(u64, Bytes),
    /// A message or an invalidation. It must follow every reply that has come before it.
    Push(Bytes),
    /// Give this to [`Plan::finish`](crate::Plan::finish).
    Finished {
        /// The batch's.
        key: Key,
        /// Otherwise it was given up.
        was_answered: bool,
    },
    /// The nodes refuse a subscriber's login, which they have taken before.
    TurnedAway,
}

/// Which replies the caller has room for.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// Any.
    All,
    /// Those that must be read before that of the request with this id.
    Towards(u64),
    /// None.
    Nothing,
}

/// The sends of one client.
pub struct Repeater {
    cluster: Cluster,
    view: Arc<View>,
    patience: Patience,
    profile: Arc<Profile>,
    subscriptions: Subscriptions,
    watch: Option<Watch>,
    has_written: bool,
    may_repeat: bool,
    /// A batch that it has given up may take effect until then.
    given_up_until: Option<Instant>,
    flights: HashMap<Key, Flight>,
    held_bytes: usize,
    /// The batches that are to be sent now.
    due: Vec<Key>,
    leases: Vec<Lease>,
    /// Numbers the leases, and the repeater's own batches.
    next_number: u64,
    pinned: Option<u64>,
    /// Messages and commands without keys go to this node, so that the messages keep their order.
    home: Option<Address>,
    sender: Sender,
    /// Spreads the repeaters over the nodes.
    turn: usize,
    timer: Pin<Box<Sleep>>,
    is_timer_set: bool,
    events: VecDeque<Event>,
}

#[derive(Clone, Copy, PartialEq)]
enum Watch {
    /// The pinned link has all of it.
    Held,
    Lost,
}

struct Flight {
    batch: Batch,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Due,
    Pausing(Instant),
    /// On the lease with this number.
    Sent(u64),
    /// The same, but a batch that it trails has failed, so its replies must not count.
    Void(u64),
    /// It was given up, and may take effect until then.
    Outlasting(Instant),
}

impl Repeater {
    /// Its links begin with this profile.
    pub fn new(cluster: &Cluster, profile: Arc<Profile>, patience: Patience) -> Repeater {
        let mut cluster = cluster.clone();
        let view = cluster.views.borrow_and_update().clone();
        Repeater {
            cluster,
            view,
            patience,
            profile,
            subscriptions: Subscriptions::default(),
            watch: None,
            has_written: false,
            may_repeat: true,
            given_up_until: None,
            flights: HashMap::default(),
            held_bytes: 0,
            due: Vec::new(),
            leases: Vec::new(),
            next_number: 0,
            pinned: None,
            home: None,
            sender: Sender::new(),
            turn: rand::random::<u32>() as usize,
            timer: Box::pin(sleep(TICK)),
            is_timer_set: false,
            events: VecDeque::new(),
        }
    }

    /// The newest view.
    pub fn view(&mut self) -> &Arc<View> {
        if self.cluster.views.has_changed().unwrap_or(false) {
            let view = self.cluster.views.borrow_and_update().clone();
            if view.nodes != self.view.nodes || view.holders != self.view.holders {
                self.sender.note_move();
            }
            self.view = view;
        }
        &self.view
    }

    /// Whether its commands with a key that has no tag may have to keep their places among all.
    /// Its user's setting can change at any moment, so only its own `CLIENT ORDER` counts here.
    pub fn orders_untagged(&self) -> bool {
        !self.profile.orders_by_tag()
    }

    /// Whether it has subscriptions.
    pub fn is_subscribed(&self) -> bool {
        !self.subscriptions.is_empty()
    }

    /// Whether it is a subscriber in RESP2, which may send few commands.
    pub fn is_only_subscriber(&self) -> bool {
        self.is_subscribed() && !self.profile.is_resp3()
    }

    /// Whether its replies are in RESP3.
    pub fn is_resp3(&self) -> bool {
        self.profile.is_resp3()
    }

    /// Whether it has no batch.
    pub fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// Whether a pop or another waiting command has begun. An unknown one is most likely refused at
    /// once, so it counts only after a while.
    pub fn is_blocked(&self) -> bool {
        let waits = |Flight { batch, .. }: &Flight| {
            matches!(batch.form, Form::Alone(Kind::Pop | Kind::Waiting))
                && (!batch.is_unknown || batch.progress_at.elapsed() > SLOW_TICK)
        };
        self.flights.len() == 1 && self.flights.values().all(waits)
    }

    /// The memory of its batches and links.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.leases.iter().map(Lease::held_bytes).sum::<usize>()
    }

    /// Takes a batch that its plan has found ready.
    pub fn begin(&mut self, batch: Batch) {
        self.held_bytes += batch.held_bytes();
        self.due.push(batch.key);
        self.flights.insert(batch.key, Flight { batch, state: State::Due });
    }

    /// From now on a batch that fails is given up at once.
    pub fn stop_repeating(&mut self) {
        self.may_repeat = false;
    }

    /// Drops all its batches and links, for a client that has gone. If a write with no reply may
    /// be applied, it returns until when. It is idle once a pop's element has been put back.
    pub fn abandon(&mut self) -> Option<Instant> {
        let now = Instant::now();
        (self.subscriptions, self.watch) = Default::default();
        self.profile = Arc::new(self.profile.login());
        while let Some(lease) = self.leases.pop() {
            self.lose(lease, "the client has gone", false, now);
        }
        let flights = Vec::from_iter(self.flights.drain().map(|(_, flight)| flight.batch));
        (self.may_repeat, self.held_bytes) = (true, 0);
        self.due.clear();
        self.events.clear();
        let in_doubt_until = flights.iter().filter_map(|it| self.in_doubt_until(it)).max();
        for batch in flights {
            match batch.form {
                Form::GivingUp => self.begin(batch),
                _ => self.put_back(&batch, now),
            }
        }
        in_doubt_until.max(self.given_up_until.filter(|&until| now < until))
    }

    fn in_doubt_until(&self, batch: &Batch) -> Option<Instant> {
        let last_at = batch.tries.last_at.filter(|_| batch.is_in_doubt())?;
        Some(last_at + self.view.request_timeout + SLACK)
    }

    /// Ends once it is idle. Call it after [`Repeater::abandon`].
    pub async fn wind_up(mut self) {
        std::future::poll_fn(|cx| {
            self.poll(cx, Reading::All);
            if self.is_idle() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// The oldest that the caller has yet to take.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Does what is due, and has `cx` woken when there is more. Take the events afterwards.
    pub fn poll(&mut self, cx: &mut Context, reading: Reading) {
        let now = Instant::now();
        self.view();
        loop {
            for key in std::mem::take(&mut self.due) {
                self.dispatch(key, now);
            }
            // What has arrived counts before a silence, in case this process was paused.
            self.drive_leases(cx, reading, now);
            if !self.due.is_empty() {
                continue;
            }
            if !self.is_timer_set && (!self.is_idle() || self.needs_one_link()) {
                let is_slow = self.is_idle() || self.is_blocked();
                self.wake_by(now + if is_slow { SLOW_TICK } else { TICK });
            }
            if !self.is_timer_set || self.timer.as_mut().poll(cx).is_pending() {
                return;
            }
            self.is_timer_set = false;
            self.tick(Instant::now());
        }
    }

    fn wake_by(&mut self, at: Instant) {
        if !std::mem::replace(&mut self.is_timer_set, true) || at < self.timer.deadline() {
            self.timer.as_mut().reset(at);
        }
    }

    /// Whether all its commands must go over the pinned link.
    fn needs_one_link(&self) -> bool {
        self.profile.needs_one_link() || self.is_subscribed()
    }

    fn tick(&mut self, now: Instant) {
        self.check_leases(now);
        let mut wake_at = None;
        let mut keys = Vec::from_iter(self.flights.keys().copied());
        keys.sort_unstable();
        for key in keys {
            let Some(flight) = self.flights.get(&key) else { continue };
            match flight.state {
                State::Pausing(at) | State::Outlasting(at) if now < at => {
                    wake_at = Some(wake_at.unwrap_or(now + TICK).min(at));
                }
                State::Pausing(_) => self.set_state(key, State::Due),
                State::Outlasting(_) => self.finish(key, false),
                State::Sent(number) | State::Void(number)
                    if !flight.batch.may_take_long && self.is_late(key, now) =>
                {
                    if let Some(lease) = self.take_lease(number) {
                        self.lose(lease, "it was not answered in time", false, now);
                    }
                }
                State::Sent(_) | State::Void(_) | State::Due => {}
            }
        }
        wake_at.into_iter().for_each(|at| self.wake_by(at));
    }

    fn set_state(&mut self, key: Key, state: State) {
        self.flights.get_mut(&key).expect("it is not finished").state = state;
        match state {
            State::Due => self.due.push(key),
            State::Pausing(at) | State::Outlasting(at) => self.wake_by(at),
            State::Sent(_) | State::Void(_) => {}
        }
    }

    /// A batch that trails others must not end before them.
    fn is_late(&self, key: Key, now: Instant) -> bool {
        let batch = &self.flights[&key].batch;
        now - batch.progress_at > self.patience.give_up_after
            && !batch.trails.iter().any(|earlier| self.flights.contains_key(earlier))
    }

    fn dispatch(&mut self, key: Key, now: Instant) {
        if self.is_late(key, now) {
            return self.give_up(key, None, now);
        }
        let lease = self.find_lease(key, now);
        let batch = &mut self.flights.get_mut(&key).expect("it is due").batch;
        if lease.is_none() && batch.tries.problem.is_none() {
            batch.tries.problem = self.view.problem.as_ref().map(|it| it.text.clone());
        }
        let trailed = self.flights[&key].batch.trails.iter().filter_map(|it| self.flights.get(it));
        let mut trailed = trailed.map(|flight| flight.state);
        match lease.map(|place| &mut self.leases[place]) {
            Some(lease) if trailed.all(|state| state == State::Sent(lease.number)) => {
                let number = lease.queue(key, now);
                self.set_state(key, State::Sent(number));
            }
            None if !self.may_repeat => self.give_up(key, None, now),
            _ => self.set_state(key, State::Pausing(now + FIRST_PAUSE)),
        }
    }

    /// Takes a send that has left some of its batch unanswered. With `is_nodes_fault`, another node
    /// may well do better.
    fn repeat(&mut self, key: Key, address: &Address, is_nodes_fault: bool, now: Instant) {
        let Patience { give_up_after, longest_pause } = self.patience;
        let batch = &mut self.flights.get_mut(&key).expect("it was sent").batch;
        if !batch.trails.is_empty() {
            // A token could give it replies that are older than those of the batch before it.
            batch.forget_sends();
        }
        let (asked, tries) = (batch.retry_after(), &mut batch.tries);
        if tries.problem.is_none() {
            return self.set_state(key, State::Due);
        } else if !self.may_repeat {
            return self.give_up(key, None, now);
        }
        let has_lasted = now - *tries.failing_since.get_or_insert(now) > REFUSED_FOR;
        if is_nodes_fault || has_lasted && asked.is_none() {
            tries.tried.push(address.clone());
            tries.failing_since = None;
        }
        tries.failures += 1;
        if is_nodes_fault && tries.failures <= QUICK_TRIES {
            return self.set_state(key, State::Due);
        }
        let pause = (FIRST_PAUSE * (1 << (tries.failures - 1).min(16))).min(longest_pause) / 2;
        let pause = pause.max(asked.unwrap_or_default().min(give_up_after / LEAST_TRIES / 2));
        self.set_state(key, State::Pausing(now + pause.mul_f64(rand::random_range(1.0..2.0))));
    }

    /// No send of it may be under way.
    fn give_up(&mut self, key: Key, rejection: Option<&str>, now: Instant) {
        let mut flight = self.flights.remove(&key).expect("it is not finished");
        let batch = &mut flight.batch;
        let outlasts = self.in_doubt_until(batch);
        self.given_up_until = self.given_up_until.max(outlasts);
        if batch.form != Form::GivingUp {
            let answer = |id, reply| self.events.push_back(Event::Reply(id, reply));
            batch.give_up(rejection, &self.cluster.shared.counts, answer);
        }
        self.put_back(batch, now);
        self.flights.insert(key, flight);
        match outlasts.filter(|&until| now < until && self.may_repeat) {
            Some(until) => self.set_state(key, State::Outlasting(until)),
            None => self.finish(key, false),
        }
    }

    /// Has the element put back, if this is a pop that is left unanswered.
    fn put_back(&mut self, batch: &Batch, now: Instant) {
        self.next_number += 1;
        let key = Key { pipeline: OWN_PIPELINE, batch: self.next_number };
        batch.giving_up(key, now).into_iter().for_each(|batch| self.begin(batch));
    }

    fn finish(&mut self, key: Key, was_answered: bool) {
        let Flight { batch, .. } = self.flights.remove(&key).expect("it is finished once");
        self.held_bytes -= batch.held_bytes();
        if !batch.tries.tried.is_empty() {
            self.sender.note_move();
        }
        if batch.form == Form::Alone(Kind::Watch) {
            let is_whole = was_answered && self.watch != Some(Watch::Lost);
            self.watch = Some(if is_whole { Watch::Held } else { Watch::Lost });
        } else if batch.ends_watch {
            self.watch = None;
            if !was_answered && let Some(lease) = self.pinned.and_then(|it| self.take_lease(it)) {
                self.lose(lease, "its watch could not be ended", false, Instant::now());
            }
        }
        if key.pipeline != OWN_PIPELINE {
            self.events.push_back(Event::Finished { key, was_answered });
        }
        if self.flights.is_empty() {
            self.flights.shrink_to(16);
            self.events.shrink_to(256);
        }
    }
}
