//! Calls the pops that wait for one key when their [turn](onetrip_commands::turn) has come.
//!
//! A waiter is a *guest* at every node that holds the key's shard, so a new leader's node has them
//! all already. The node that leads watches the key's header. It *offers* each element to the
//! waiter to whom it is owed, and runs the tries of those that accept, oldest first. It has those
//! passed over that are silent, or that are in the line and have not been guests for a while.
//!
//! The shard itself decides whose turn it is, so a mistake here takes no element from anybody.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::turn::{View, WaiterId};
use onetrip_commands::{Command, limits};

use crate::sabotage::{Break, broken};

/// How long a waiter may be silent or absent. A package is absent while it repeats its pop.
pub const PATIENCE_US: u64 = 1_500_000;
/// How long after a try that took nothing the next offer is made.
const REST_US: u64 = 100_000;
/// A guest may seem to be out of line for so long, since the log shows a transaction's changes
/// late.
const INVITE_AFTER_US: u64 = 500_000;
/// An absent key's line goes unless it is renewed.
const RENEW_EVERY_US: u64 = limits::WATCH_ABSENT_MS * 1000 / 5;

/// Names one guest. A repeat may be a guest beside the send that its caller has left.
pub type Seat = (u64, u64);

/// What an [`Usher`] has its node do, in this order.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Read the key's view until that works, for [`Usher::handle_read`]. The time names the read.
    Read(u64),
    /// Ask the guest whether its caller is still there.
    Offer(Seat),
    /// Run the try behind all earlier ones, for [`Usher::handle_tried`]. Its deadline counts from
    /// the time of the offer.
    Run(Seat, Command, u64),
    /// Tell the guest that it is one no longer.
    Dismiss(Seat),
    /// Have these waiters [passed over](onetrip_commands::turn::pass_over).
    PassOver(Vec<WaiterId>),
}

/// What has come of a guest's try.
#[derive(Clone, Copy, PartialEq)]
pub enum Tried {
    /// It still waits.
    Missed,
    /// It has taken from another of its keys.
    Elsewhere,
    /// It has ended in any other way, or its outcome is not known.
    Ended,
}

enum State {
    /// It gets no offer before this time.
    Idle(u64),
    /// These two have the time of the offer.
    Offered(u64),
    Accepted(u64, Command),
    Running,
}

struct Guest {
    id: WaiterId,
    since_ms: u64,
    spans_shards: bool,
    state: State,
    /// Since when the line has been seen to lack it.
    unlisted_us: Option<u64>,
}

/// One waiter in the order of service.
struct Place {
    id: WaiterId,
    is_due: bool,
}

/// One node's part in serving one key.
#[derive(Default)]
pub struct Usher {
    guests: BTreeMap<Seat, Guest>,
    leads: bool,
    /// `None` unless the node leads, and has seen the key since then.
    view: Option<View>,
    /// When the read was asked for that is under way, if the log has shown nothing since.
    reading_us: Option<u64>,
    must_read: bool,
    /// When each of those in the line that are no guests is to be passed over.
    absent: BTreeMap<WaiterId, u64>,
    /// A guest may take from an earlier key instead, for as long as that is kept supplied. So each
    /// such offer is replaced by two.
    wasted: usize,
    is_crowded: bool,
    /// A guest has had keys in several shards since the key was last empty.
    runs_transactions: bool,
    renew_at_us: Option<u64>,
    is_settled: bool,
}

impl Usher {
    /// Takes a guest, with its [ticket](onetrip_commands::turn::Wait::ticket).
    pub fn handle_attend(
        &mut self,
        seat: Seat,
        (id, since_ms): (WaiterId, u64),
        spans_shards: bool,
    ) {
        self.runs_transactions |= spans_shards;
        self.guests.insert(
            seat,
            Guest { id, since_ms, spans_shards, state: State::Idle(0), unlisted_us: None },
        );
    }

    /// The guest has gone. Its place in the line is kept for a while.
    pub fn handle_leave(&mut self, seat: Seat) {
        let state = self.guests.remove(&seat).map(|guest| guest.state);
        self.wasted += usize::from(state.is_some_and(|it| !matches!(it, State::Idle(_))));
    }

    /// The guest has accepted its offer with this try.
    pub fn handle_accept(&mut self, seat: Seat, attempt: Command) {
        if let Some(guest) = self.guests.get_mut(&seat)
            && let State::Offered(offered_us) = guest.state
        {
            guest.state = State::Accepted(offered_us, attempt);
        }
    }

    /// The guest is one no longer, unless its try has missed.
    pub fn handle_tried(&mut self, now_us: u64, seat: Seat, tried: Tried) {
        self.wasted = if tried == Tried::Elsewhere { self.wasted + 1 } else { 0 };
        if tried != Tried::Missed {
            self.guests.remove(&seat);
        } else if let Some(guest) = self.guests.get_mut(&seat) {
            guest.state = State::Idle(now_us + REST_US);
            // The view may be out of date, unless the try was only to join the line.
            self.must_read |= self.view.as_ref().is_some_and(|view| view.length > 0);
        }
    }

    /// Says whether the node leads the key's shard. A follower's log may lack entries.
    pub fn set_leading(&mut self, leads: bool) {
        if std::mem::replace(&mut self.leads, leads) != leads {
            (self.view, self.must_read, self.reading_us) = (None, leads, None);
            (self.absent, self.is_crowded) = Default::default();
        }
    }

    /// Takes what the node's log has shown of the key.
    pub fn handle_logged(&mut self, view: View) {
        if self.leads {
            (self.view, self.must_read, self.reading_us) = (Some(view), false, None);
        }
    }

    /// Takes what an [`Action::Read`] has found.
    pub fn handle_read(&mut self, asked_us: u64, view: View) {
        if self.reading_us.take_if(|it| *it == asked_us).is_some() {
            self.view = Some(view);
        }
    }

    /// Takes what a write has found that is held back. The read may be stuck behind that write.
    pub fn handle_held(&mut self, view: View) {
        if self.reading_us.is_some() {
            self.view = Some(view);
        }
    }

    /// Whether it has no guests, and nobody left to pass over.
    pub fn is_finished(&self) -> bool {
        self.guests.is_empty() && self.view.as_ref().map_or(!self.leads, |it| it.waiters.is_empty())
    }

    /// Whether its tries go in the [`TRIES_STREAM`](crate::transaction::TRIES_STREAM). They keep
    /// their order, so one across shards would otherwise wait for a plain one behind a held write.
    pub fn runs_transactions(&self) -> bool {
        self.runs_transactions
    }

    /// Whether only an event or the line's renewal can give [`Usher::poll`] anything to do.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// How many guests the line has no room for.
    pub fn overflow(&self) -> usize {
        self.guests.values().filter(|it| self.is_crowded && it.unlisted_us.is_some()).count()
    }

    /// Call it after each event, every few ticks unless it is settled, and else once a minute.
    /// `is_heard` says whether a guest's node has lately answered.
    pub fn poll(&mut self, now_us: u64, is_heard: impl Fn(Seat) -> bool) -> Vec<Action> {
        let mut actions = Vec::new();
        if self.leads && self.reading_us.is_none() && std::mem::take(&mut self.must_read) {
            self.reading_us = Some(now_us);
            actions.push(Action::Read(now_us));
        }
        let view = self.view.take();
        let is_needed = view.as_ref().is_some_and(has_work);
        let is_silent = |&seat: &Seat, guest: &mut Guest| match guest.state {
            State::Offered(offered_us) => now_us >= offered_us + PATIENCE_US || view.is_none(),
            State::Accepted(..) => view.is_none(),
            State::Idle(_) => is_needed && !is_heard(seat),
            State::Running => false,
        };
        for (seat, guest) in self.guests.extract_if(.., is_silent) {
            self.absent.extend(view.is_some().then_some((guest.id, now_us)));
            actions.push(Action::Dismiss(seat));
        }
        self.is_settled = true;
        if let Some(view) = &view {
            let mut seats = BTreeMap::<_, Vec<_>>::new();
            self.guests.iter().for_each(|(&seat, it)| seats.entry(it.id).or_default().push(seat));
            self.pass_over(now_us, view, &seats, &mut actions);
            let order = self.order(now_us, view);
            self.call(now_us, &order, &seats, &mut actions);
            self.is_settled &= self.absent.is_empty() && !is_needed;
        }
        self.view = view;
        actions
    }

    fn pass_over(
        &mut self,
        now_us: u64,
        view: &View,
        seats: &BTreeMap<WaiterId, Vec<Seat>>,
        actions: &mut Vec<Action>,
    ) {
        let patience_us = if broken(Break::RepeatLosesItsPlace) { 0 } else { PATIENCE_US };
        let (earlier, mut ids) = (std::mem::take(&mut self.absent), Vec::new());
        for id in view.waiters.iter().map(|it| it.id).filter(|id| !seats.contains_key(id)) {
            let due_us = earlier.get(&id).copied().unwrap_or(now_us + patience_us);
            ids.extend((due_us <= now_us).then_some(id));
            self.absent.insert(id, if due_us <= now_us { now_us + PATIENCE_US } else { due_us });
        }
        let renew_at_us = self.renew_at_us.get_or_insert(now_us + RENEW_EVERY_US);
        if !ids.is_empty() || now_us >= *renew_at_us {
            *renew_at_us = now_us + RENEW_EVERY_US;
            actions.push(Action::PassOver(ids));
        }
    }

    /// The line, with the guests that it lacks where they would join it.
    fn order(&mut self, now_us: u64, view: &View) -> Vec<Place> {
        self.wasted = if view.length == 0 { 0 } else { self.wasted };
        let (owed, is_empty) = (view.length + self.wasted, view.length == 0);
        self.runs_transactions &= !is_empty || self.guests.values().any(|it| it.spans_shards);
        let mut order = Vec::from_iter((0..).zip(&view.waiters).map(|(rank, it)| {
            (it.since_ms, Place { id: it.id, is_due: rank < owed || it.is_urgent && is_empty })
        }));
        let (listed, mut invited) =
            (BTreeSet::from_iter(view.waiters.iter().map(|it| it.id)), BTreeSet::new());
        let mut known = listed.clone();
        for guest in self.guests.values_mut() {
            guest.unlisted_us =
                guest.unlisted_us.or(Some(now_us)).filter(|_| !listed.contains(&guest.id));
            if guest.unlisted_us.is_some_and(|from_us| now_us >= from_us + INVITE_AFTER_US) {
                invited.insert(guest.id);
            }
            if known.insert(guest.id) {
                order.push((guest.since_ms, Place { id: guest.id, is_due: false }));
            }
        }
        self.is_crowded =
            known.len() > listed.len() && (self.is_crowded || listed.len() >= limits::LINE_WAITERS);
        order.sort_by_key(|&(since_ms, _)| since_ms);
        for (rank, (_, place)) in order.iter_mut().enumerate() {
            if !listed.contains(&place.id) {
                let has_room = rank < limits::LINE_WAITERS;
                place.is_due = rank < owed || has_room && invited.contains(&place.id);
                self.is_settled &= !has_room;
            }
        }
        order.into_iter().map(|(_, place)| place).collect()
    }

    /// Makes the offers that are due, and runs the accepted tries that no older waiter holds up.
    fn call(
        &mut self,
        now_us: u64,
        order: &[Place],
        seats: &BTreeMap<WaiterId, Vec<Seat>>,
        actions: &mut Vec<Action>,
    ) {
        let mut is_held_up = false;
        for place in order {
            let own_seats = seats.get(&place.id).map_or(&[][..], Vec::as_slice);
            let mut has_answered = false;
            for &seat in own_seats {
                let state = &mut self.guests.get_mut(&seat).expect("it was just listed").state;
                *state = match std::mem::replace(state, State::Running) {
                    State::Idle(from_us) if place.is_due && now_us >= from_us => {
                        actions.push(Action::Offer(seat));
                        State::Offered(now_us)
                    }
                    State::Accepted(offered_us, attempt) if !is_held_up => {
                        actions.push(Action::Run(seat, attempt, offered_us));
                        State::Running
                    }
                    state => state,
                };
                has_answered |= !matches!(state, State::Offered(_));
                self.is_settled &= matches!(state, State::Idle(_) | State::Running);
            }
            is_held_up |= place.is_due && !has_answered;
        }
    }
}

fn has_work(view: &View) -> bool {
    view.length > 0 || view.waiters.iter().any(|waiter| waiter.is_urgent)
}
