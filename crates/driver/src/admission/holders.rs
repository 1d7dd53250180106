//! Whose commands are under way in one shard, so that a limit falls on those who have caused it.

use crate::{StreamId, UserId};

const STREAM_GROUPS: usize = 31;
/// All bulk loads count as one connection.
const BULK_GROUP: usize = STREAM_GROUPS;

fn group(stream: StreamId) -> usize {
    let is_bulk = stream == stream.user().bulk_stream();
    if is_bulk { BULK_GROUP } else { (stream.0 % STREAM_GROUPS as u64) as usize }
}

#[derive(Default)]
pub struct Holders {
    total: u64,
    /// Each user that has any, with how many.
    by_user: Vec<(UserId, u64)>,
    by_group: [u32; STREAM_GROUPS + 1],
}

impl Holders {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn add(&mut self, stream: StreamId) {
        self.total += 1;
        self.by_group[group(stream)] += 1;
        match self.place_of_user(stream) {
            Some(place) => self.by_user[place].1 += 1,
            None => self.by_user.push((stream.user(), 1)),
        }
    }

    pub fn remove(&mut self, stream: StreamId) {
        let place = self.place_of_user(stream).expect("a command ends once");
        self.total -= 1;
        self.by_group[group(stream)] -= 1;
        self.by_user[place].1 -= 1;
        if self.by_user[place].1 == 0 {
            self.by_user.swap_remove(place);
        }
    }

    fn place_of_user(&self, stream: StreamId) -> Option<usize> {
        self.by_user.iter().position(|&(user, _)| user == stream.user())
    }

    pub fn are_mostly_bulk_loads(&self) -> bool {
        u64::from(self.by_group[BULK_GROUP]) > self.total / 2
    }

    /// How many one connection has, if that is nearly all.
    pub fn hogs_part(&self) -> Option<u64> {
        self.by_group.into_iter().max().map(u64::from).filter(|&most| most > self.total / 4 * 3)
    }

    /// Whether `stream` may have one more of so many places. Each user is assured an equal part of
    /// them, or most of that of a longer queue. A connection that has nearly all of them to
    /// itself is refused alone.
    pub fn has_place(&self, stream: StreamId, places: u64) -> bool {
        let users_part = |place: usize| self.by_user[place].1 * self.by_user.len() as u64;
        let is_behind_a_hog = || {
            let own = u64::from(self.by_group[group(stream)]);
            self.hogs_part().is_some_and(|most| own < most && self.total - most < places)
        };
        self.total < places
            || self.place_of_user(stream).map_or(0, users_part) < places.max(self.total / 4 * 3)
            || is_behind_a_hog()
    }
}
