//! Calls the pops that wait for one key when their [turn](onetrip_commands::turn) has come.
//!
//! A waiter is a *guest* at every node that holds the key's shard, so a new leader's node has them
//! all already. The node that leads watches the key's header. It *offers* each element to the
//! waiter to whom it is owed, and runs the tries of those that accept, oldest first. It
//! [folds](Fold) the waiters that a long line need not list, and invites them back in their turn.
//!
//! Invariant: a waiter is passed over only if its node has fallen silent, or if it has been no
//! guest for a while in which the usher was running. An offer waits for its answer, however long.
//!
//! A poll looks only at the front of the line, so its cost does not grow with the crowd.

mod roll;

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::turn::{Fold, Overflow, Place, View, WaiterId};
use onetrip_commands::{Command, limits};

use self::roll::Roll;
use crate::sabotage::{Break, broken};

/// How long a waiter may be absent. A package is absent while it repeats its pop.
pub const PATIENCE_US: u64 = 1_500_000;
/// If polls are further apart, the node has stood still, and has heard no guest that has come.
const LONGEST_STEP_US: u64 = 100_000;
/// Folds are spaced out, so that each does for many waiters.
const FOLD_EVERY_US: u64 = 50_000;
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
    /// Run its [command](Fold::command), for [`Usher::handle_folded`].
    Fold(Fold),
}

/// What has come of a guest's try.
#[derive(Clone, Copy, PartialEq)]
pub enum Tried {
    /// It still waits.
    Missed,
    /// It has taken from another of its keys.
    Elsewhere,
    /// It has ended in any other way.
    Ended,
    /// Its outcome is not known, so it may come again.
    Unknown,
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
    spans_shards: bool,
    state: State,
    /// Since when the line has been seen to lack it.
    unlisted_us: Option<u64>,
    /// Its last try ran behind an overflow, which also counts younger waiters. So it may miss what
    /// it is owed, and those must not run before it has had another.
    may_miss: bool,
}

/// One waiter in the order of service.
struct Turn {
    place: Place,
    is_listed: bool,
    is_urgent: bool,
    is_due: bool,
}

/// One node's part in serving one key.
#[derive(Default)]
pub struct Usher {
    /// How many waiters the line is to list, if not the usual number.
    room: Option<usize>,
    guests: BTreeMap<Seat, Guest>,
    roll: Roll,
    /// The guests that have an offer, or have accepted one and wait for older ones.
    called: BTreeSet<Seat>,
    /// How many guests have keys in several shards.
    spanning: usize,
    /// The waiters whose first tries have no reply yet. They are no guests, but are not absent.
    expected: BTreeSet<(WaiterId, Seat)>,
    leads: bool,
    /// `None` unless the node leads, and has seen the key since then.
    view: Option<View>,
    /// When the read was asked for that is under way, if the log has shown nothing since.
    reading_us: Option<u64>,
    must_read: bool,
    polled_us: u64,
    /// For how long the usher has run with a view. Its patience goes by this clock.
    ran_us: u64,
    /// When each of those in the line that are no guests is to be passed over.
    absent: BTreeMap<WaiterId, u64>,
    /// No fold is made before this time.
    fold_at_us: u64,
    /// The overflow that the last fold is to replace, while that is under way.
    folding: Option<Option<Overflow>>,
    /// A guest may take from an earlier key instead, for as long as that is kept supplied. So each
    /// such offer is replaced by two.
    wasted: usize,
    /// A guest has had keys in several shards since the key was last empty.
    runs_transactions: bool,
    renew_at_us: Option<u64>,
    is_settled: bool,
}

impl Usher {
    /// For the simulator: one that has the line list only so many waiters.
    pub fn with_room(room: usize) -> Usher {
        Usher { room: Some(room), ..Usher::default() }
    }

    /// Takes a guest, with its [place](onetrip_commands::turn::Wait::place).
    pub fn handle_attend(&mut self, seat: Seat, place @ (.., id): Place, spans_shards: bool) {
        self.runs_transactions |= spans_shards;
        self.spanning += usize::from(spans_shards);
        self.roll.add(place, seat);
        let state = State::Idle(0);
        self.guests
            .insert(seat, Guest { id, spans_shards, state, unlisted_us: None, may_miss: false });
    }

    /// Says whether a waiter is to be expected, since its first try is under way.
    pub fn set_expected(&mut self, seat: Seat, id: WaiterId, is_expected: bool) {
        let expected = &mut self.expected;
        _ = if is_expected { expected.insert((id, seat)) } else { expected.remove(&(id, seat)) };
    }

    /// The guest has gone. Its place is kept for a while, unless its wait has ended.
    pub fn handle_leave(&mut self, seat: Seat, has_ended: bool) {
        let state = self.unseat(seat, has_ended).map(|guest| guest.state);
        self.wasted += usize::from(state.is_some_and(|it| !matches!(it, State::Idle(_))));
    }

    /// The leader's own run of a try has ended this wait. The reply may be stuck behind a write
    /// that waits for the overflow in which the waiter would still count.
    pub fn handle_ended(&mut self, id: WaiterId) {
        if self.leads {
            self.roll.note_ended(id);
            for seat in self.roll.seats(id) {
                self.guests.get_mut(seat).expect("it is seated").may_miss = false;
            }
        }
    }

    fn unseat(&mut self, seat: Seat, has_ended: bool) -> Option<Guest> {
        let guest = self.guests.remove(&seat)?;
        self.called.remove(&seat);
        self.spanning -= usize::from(guest.spans_shards);
        self.roll.remove(guest.id, seat, if has_ended { 0 } else { self.ran_us + patience_us() });
        Some(guest)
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
            self.unseat(seat, tried != Tried::Unknown);
        } else if let Some(guest) = self.guests.get_mut(&seat) {
            guest.state = State::Idle(now_us + REST_US);
            // The view may be out of date, unless the try was only to join the line.
            self.must_read |= self.view.as_ref().is_some_and(|view| view.length > 0);
        }
    }

    /// The fold of that overflow has run or has failed.
    pub fn handle_folded(&mut self, now_us: u64, seen: Option<Overflow>) {
        if self.folding.take_if(|it| *it == seen).is_some() {
            // The log may be yet to show it.
            self.fold_at_us = now_us + REST_US;
        }
    }

    /// Says whether the node leads the key's shard. A follower's log may lack entries.
    pub fn set_leading(&mut self, leads: bool) {
        if std::mem::replace(&mut self.leads, leads) != leads {
            (self.view, self.must_read, self.reading_us) = (None, leads, None);
            (self.ran_us, self.absent, self.folding) = Default::default();
            self.roll.drop_those_away(u64::MAX);
            self.roll.forget_log();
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
        let is_empty = |view: &View| view.waiters.is_empty() && view.overflow.is_none();
        self.guests.is_empty()
            && self.expected.is_empty()
            && self.view.as_ref().map_or(!self.leads, is_empty)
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

    /// Call it after each event, every few ticks unless it is settled, and else once a minute.
    /// `is_silent` says whether a guest's node has left the last several pings unanswered.
    pub fn poll(&mut self, now_us: u64, is_silent: impl Fn(Seat) -> bool) -> Vec<Action> {
        let mut actions = Vec::new();
        if self.leads && self.reading_us.is_none() && std::mem::take(&mut self.must_read) {
            self.reading_us = Some(now_us);
            actions.push(Action::Read(now_us));
        }
        let step_us = now_us - std::mem::replace(&mut self.polled_us, now_us);
        self.is_settled = true;
        let Some(view) = self.view.take() else {
            for seat in std::mem::take(&mut self.called) {
                self.unseat(seat, false);
                actions.push(Action::Dismiss(seat));
            }
            self.roll.drop_those_away(u64::MAX);
            return actions;
        };
        self.ran_us += step_us.min(LONGEST_STEP_US);
        self.roll.drop_those_away(self.ran_us);
        let listed = BTreeSet::from_iter(view.waiters.iter().map(|it| it.id));
        self.roll.note_listed(&listed);
        let order = self.order(now_us, &view, &listed);
        self.dismiss_silent(&view, &order, &is_silent, &mut actions);
        self.pass_over(now_us, &view, &is_silent, &mut actions);
        self.fold(now_us, &view, (&listed, &order), &mut actions);
        self.call(now_us, &view, &order, &mut actions);
        self.is_settled &= self.absent.is_empty()
            && self.called.is_empty()
            && !self.roll.is_anybody_away()
            && self.roll.ended().next().is_none()
            && !has_work(&view);
        self.view = Some(view);
        actions
    }

    fn room(&self) -> usize {
        self.room.unwrap_or(limits::LINE_WAITERS)
    }

    /// The listed waiters, with the oldest of the other guests where they would join them.
    fn order(&mut self, now_us: u64, view: &View, listed: &BTreeSet<WaiterId>) -> Vec<Turn> {
        self.wasted = if view.length == 0 { 0 } else { self.wasted };
        let (owed, is_empty, room) = (view.length + self.wasted, view.length == 0, self.room());
        self.runs_transactions &= !is_empty || self.spanning > 0;
        let mut order = Vec::from_iter(view.waiters.iter().enumerate().map(|(rank, it)| Turn {
            place: it.place(),
            is_listed: true,
            is_urgent: it.is_urgent,
            is_due: rank < owed || it.is_urgent && is_empty,
        }));
        let seated = self.roll.places().filter(|it| !self.roll.seats(it.2).is_empty());
        let unlisted = seated.take(room).filter(|it| !listed.contains(&it.2));
        let turn = |place| Turn { place, is_listed: false, is_urgent: false, is_due: false };
        order.extend(unlisted.map(turn));
        order.sort_by_key(|it| it.place);
        for (rank, turn) in order.iter_mut().enumerate() {
            let mut is_invited = false;
            for seat in self.roll.seats(turn.place.2) {
                let from_us = &mut self.guests.get_mut(seat).expect("it is seated").unlisted_us;
                *from_us = from_us.or(Some(now_us)).filter(|_| !turn.is_listed);
                // A guest that may have been folded is not merely late to show.
                is_invited |= view.overflow.is_some()
                    || from_us.is_some_and(|from_us| now_us >= from_us + INVITE_AFTER_US);
            }
            if !turn.is_listed && rank < room {
                turn.is_due = rank < owed || is_invited;
                self.is_settled = false;
            }
        }
        order
    }

    /// A guest's silence matters only once something waits for it.
    fn dismiss_silent(
        &mut self,
        view: &View,
        order: &[Turn],
        is_silent: impl Fn(Seat) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let needed = if has_work(view) { order } else { &[] };
        let seats = needed.iter().flat_map(|it| self.roll.seats(it.place.2)).chain(&self.called);
        let is_running = |seat| matches!(self.guests[seat].state, State::Running);
        let silent = seats.filter(|&&seat| is_silent(seat)).filter(|seat| !is_running(seat));
        for seat in BTreeSet::from_iter(silent.copied()) {
            let guest = self.unseat(seat, true).expect("it is seated");
            self.absent.insert(guest.id, 0);
            actions.push(Action::Dismiss(seat));
        }
    }

    fn pass_over(
        &mut self,
        now_us: u64,
        view: &View,
        is_silent: impl Fn(Seat) -> bool,
        actions: &mut Vec<Action>,
    ) {
        let (earlier, mut ids, ran_us) =
            (std::mem::take(&mut self.absent), Vec::new(), self.ran_us);
        for id in view.waiters.iter().map(|it| it.id).filter(|&it| self.roll.seats(it).is_empty()) {
            let mut seats = self.expected.range((id, (0, 0))..=(id, (u64::MAX, u64::MAX)));
            let is_expected = seats.any(|&(_, seat)| !is_silent(seat));
            let due_us = earlier.get(&id).copied().filter(|_| !is_expected);
            let due_us = due_us.unwrap_or(ran_us + patience_us());
            ids.extend((due_us <= ran_us).then_some(id));
            self.absent.insert(id, if due_us <= ran_us { ran_us + PATIENCE_US } else { due_us });
        }
        let renew_at_us = self.renew_at_us.get_or_insert(now_us + RENEW_EVERY_US);
        if !ids.is_empty() || now_us >= *renew_at_us {
            *renew_at_us = now_us + RENEW_EVERY_US;
            actions.push(Action::PassOver(ids));
        }
    }

    /// Folds the listed guests that are beyond the line's room, and has the overflow stand for just
    /// the waiters that are then unlisted.
    fn fold(
        &mut self,
        now_us: u64,
        view: &View,
        (listed, order): (&BTreeSet<WaiterId>, &[Turn]),
        actions: &mut Vec<Action>,
    ) {
        // Only of a guest does the usher learn when its wait ends.
        let may_fold = |it: &&Turn| {
            it.is_listed && !it.is_urgent && !it.is_due && !self.roll.seats(it.place.2).is_empty()
        };
        let folded =
            Vec::from_iter(order.iter().skip(self.room()).filter(may_fold).map(|it| it.place));
        // Some guests may then have found the line full.
        let is_crowded = self.roll.count().max(listed.len()) >= limits::LINE_WAITERS;
        if folded.is_empty() && view.overflow.is_none() && !is_crowded {
            return;
        }
        // Some of those that an earlier leader has folded may have yet to come.
        let is_new = self.ran_us < PATIENCE_US;
        let everybody = (u64::MAX, u16::MAX, WaiterId::MAX);
        let (from, count) = self.roll.folded(view.overflow.map_or(everybody, |it| it.from), listed);
        // The roll may have some whose waits have ended, so only a crowd's newcomers add to it.
        let seen_count = view.overflow.map_or(0, |it| it.count as usize);
        let count = if is_crowded { count } else { count.min(seen_count) };
        let (from, count) = match view.overflow {
            Some(seen) if is_new => (Some(seen.from), count.max(seen_count)),
            Some(seen) => (from.map(|it| it.max(seen.from)), count),
            None => (from.filter(|_| count > 0), count),
        };
        // A repeat works its place out anew, so the line and the roll may differ by a little.
        let places = folded.iter().flat_map(|&it| [Some(it), self.roll.place(it.2)]);
        let from = places.chain([from]).flatten().min();
        let wanted = from.map(|from| (from, (count + folded.len()) as u32));
        let is_right = folded.is_empty() && wanted == view.overflow.map(|it| (it.from, it.count));
        self.is_settled &= is_right && !is_new;
        if !is_right && now_us >= self.fold_at_us && self.folding != Some(view.overflow) {
            (self.fold_at_us, self.folding) = (now_us + FOLD_EVERY_US, Some(view.overflow));
            let revision = view.overflow.map_or(now_us, |it| it.revision + 1);
            let overflow = wanted.map(|(from, count)| Overflow { from, count, revision });
            let overflow = overflow.filter(|_| !broken(Break::FoldedAreOwedNothing));
            let ids = folded.iter().map(|it| it.2).collect();
            let is_relisted = |it: &Place| {
                view.overflow.is_some_and(|seen| !is_new && seen.from <= *it)
                    && !folded.contains(it)
            };
            let relisted = view.waiters.iter().map(|it| it.place()).filter(is_relisted).collect();
            actions.push(Action::Fold(Fold { seen: view.overflow, overflow, ids, relisted }));
        }
    }

    /// Makes the offers that are due, and runs the accepted tries that no older waiter holds up.
    fn call(&mut self, now_us: u64, view: &View, order: &[Turn], actions: &mut Vec<Action>) {
        // One that was called may since have been put far back by older ones. One whose wait has
        // ended may need another try to learn of that.
        let called = self.called.iter().map(|seat| (self.guests[seat].id, false));
        let others = Vec::from_iter(called.chain(self.roll.ended().map(|id| (id, true))));
        let mut is_held_up = false;
        for (id, is_due) in order.iter().map(|it| (it.place.2, it.is_due)).chain(others) {
            let mut has_answered = false;
            let place = self.roll.place(id);
            let is_behind_overflow = view.overflow.is_some_and(|it| Some(it.from) <= place);
            for &seat in self.roll.seats(id) {
                let Guest { state, may_miss, .. } =
                    self.guests.get_mut(&seat).expect("it is seated");
                // Tries that are run together have no fold between them.
                let is_open = *may_miss && matches!(state, State::Idle(_) | State::Running);
                *state = match std::mem::replace(state, State::Running) {
                    State::Idle(from_us) if is_due && now_us >= from_us => {
                        self.called.insert(seat);
                        actions.push(Action::Offer(seat));
                        State::Offered(now_us)
                    }
                    State::Accepted(offered_us, attempt) if !is_held_up => {
                        *may_miss = is_behind_overflow && !broken(Break::FoldedMissIsOvertaken);
                        self.called.remove(&seat);
                        actions.push(Action::Run(seat, attempt, offered_us));
                        State::Running
                    }
                    state => state,
                };
                has_answered |= !is_open && !matches!(state, State::Offered(_));
            }
            is_held_up |= is_due && !has_answered;
        }
    }
}

fn patience_us() -> u64 {
    if broken(Break::RepeatLosesItsPlace) { 0 } else { PATIENCE_US }
}

fn has_work(view: &View) -> bool {
    view.length > 0 || view.waiters.iter().any(|waiter| waiter.is_urgent)
}

#[cfg(test)]
mod tests;
