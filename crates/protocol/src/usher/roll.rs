//! The waiters of one key that an usher knows of, in the order of service.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::turn::{Place, WaiterId};

use super::Seat;

#[derive(Default)]
pub struct Roll {
    entries: BTreeMap<WaiterId, Entry>,
    /// The place of each entry whose wait is not known to have ended.
    order: BTreeSet<Place>,
    /// The other entries.
    ended: BTreeSet<WaiterId>,
    /// The entries that have no seat, each behind the time at which it is dropped.
    away: BTreeSet<(u64, WaiterId)>,
}

struct Entry {
    place: Place,
    seats: Vec<Seat>,
    away_until_us: u64,
    /// The line has been seen to list it, since the node began to lead.
    was_listed: bool,
}

impl Roll {
    pub fn count(&self) -> usize {
        self.order.len()
    }

    pub fn place(&self, id: WaiterId) -> Option<Place> {
        self.entries.get(&id).map(|entry| entry.place)
    }

    pub fn note_listed(&mut self, ids: &BTreeSet<WaiterId>) {
        for &id in ids {
            self.entries.entry(id).and_modify(|entry| entry.was_listed = true);
        }
    }

    pub fn note_ended(&mut self, id: WaiterId) {
        if self.place(id).is_some_and(|place| self.order.remove(&place)) {
            self.ended.insert(id);
        }
    }

    pub fn ended(&self) -> impl Iterator<Item = WaiterId> {
        self.ended.iter().copied()
    }

    /// Forgets what a leader's log has shown, since the next leader's may differ.
    pub fn forget_log(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.was_listed = false);
        self.ended.clear();
        self.order = self.entries.values().map(|entry| entry.place).collect();
    }

    /// The oldest of those for whom an overflow from `from` may stand, and how many they are. One
    /// that was listed ahead of it has left the line in another way, which is usually by its try.
    pub fn folded(&self, from: Place, listed: &BTreeSet<WaiterId>) -> (Option<Place>, usize) {
        let has_left = |it: &Place| *it < from && self.entries[&it.2].was_listed;
        let unlisted = || self.places().filter(|it| !listed.contains(&it.2));
        let left = unlisted().take_while(|it| *it < from).filter(has_left).count();
        let listed = listed.iter().filter_map(|&id| self.place(id));
        let listed = listed.filter(|place| self.order.contains(place)).count();
        (unlisted().find(|it| !has_left(it)), self.order.len() - listed - left)
    }

    /// Oldest first.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.order.iter().copied()
    }

    pub fn seats(&self, id: WaiterId) -> &[Seat] {
        self.entries.get(&id).map_or(&[], |entry| &entry.seats)
    }

    pub fn is_anybody_away(&self) -> bool {
        !self.away.is_empty()
    }

    /// A waiter that is known already keeps its place.
    pub fn add(&mut self, place @ (.., id): Place, seat: Seat) {
        let new = Entry { place, seats: Vec::new(), away_until_us: 0, was_listed: false };
        let entry = self.entries.entry(id).or_insert(new);
        self.order.extend(Some(entry.place).filter(|_| !self.ended.contains(&id)));
        entry.seats.push(seat);
        self.away.remove(&(entry.away_until_us, id));
    }

    /// If that was the waiter's last seat, its place is kept until `until_us`.
    pub fn remove(&mut self, id: WaiterId, seat: Seat, until_us: u64) {
        let entry = self.entries.get_mut(&id).expect("it has a seat");
        entry.seats.retain(|&it| it != seat);
        if entry.seats.is_empty() {
            entry.away_until_us = until_us;
            self.away.insert((until_us, id));
        }
    }

    pub fn drop_those_away(&mut self, now_us: u64) {
        for (_, id) in self.away.extract_if(..=(now_us, WaiterId::MAX), |_| true) {
            self.ended.remove(&id);
            self.order.remove(&self.entries.remove(&id).expect("it was kept").place);
        }
    }
}
