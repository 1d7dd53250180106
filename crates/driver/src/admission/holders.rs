//! Whose commands are under way in one shard, so that a limit falls on those who have caused it.

use crate::{StreamId, UserId};

const STREAM_GROUPS: usize = 31;
/// All bulk loads count as one connection.
const BULK_GROUP: usize = STREAM_GROUPS;

fn group(stream: StreamId) -> usize {
    let is_bulk = stream == stream.user().bulk_stream();
    if is_bulk { BULK_GROUP } else { (stream.0 % STREAM_GROUPS as u64) as usize }
}

/// What one command holds while it is under way.
#[derive(Clone, Copy)]
pub struct Place {
    pub stream: StreamId,
    bytes: usize,
}

impl Place {
    pub fn new(stream: StreamId, bytes: usize) -> Place {
        Place { stream, bytes }
    }
}

struct UsersPart {
    user: UserId,
    commands: u64,
    bytes: usize,
}

#[derive(Default)]
pub struct Holders {
    total: u64,
    /// Each user that has any.
    by_user: Vec<UsersPart>,
    by_group: [u32; STREAM_GROUPS + 1],
}

impl Holders {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn add(&mut self, Place { stream, bytes }: Place) {
        self.total += 1;
        self.by_group[group(stream)] += 1;
        match self.place_of_user(stream).map(|place| &mut self.by_user[place]) {
            Some(part) => (part.commands, part.bytes) = (part.commands + 1, part.bytes + bytes),
            None => self.by_user.push(UsersPart { user: stream.user(), commands: 1, bytes }),
        }
    }

    pub fn remove(&mut self, Place { stream, bytes }: Place) {
        let place = self.place_of_user(stream).expect("a command ends once");
        self.total -= 1;
        self.by_group[group(stream)] -= 1;
        let part = &mut self.by_user[place];
        (part.commands, part.bytes) = (part.commands - 1, part.bytes - bytes);
        if part.commands == 0 {
            self.by_user.swap_remove(place);
        }
    }

    fn place_of_user(&self, stream: StreamId) -> Option<usize> {
        self.by_user.iter().position(|part| part.user == stream.user())
    }

    /// The commands and the bytes that count against `stream`. Read-only users slow no writer down.
    pub fn against(&self, stream: StreamId) -> (usize, usize) {
        let counts = |part: &&UsersPart| part.user.may_write() || !stream.user().may_write();
        let parts = self.by_user.iter().filter(counts);
        parts.fold((0, 0), |sum, part| (sum.0 + part.commands as usize, sum.1 + part.bytes))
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
        let users_part = |place: usize| self.by_user[place].commands * self.by_user.len() as u64;
        let is_behind_a_hog = || {
            let own = u64::from(self.by_group[group(stream)]);
            self.hogs_part().is_some_and(|most| own < most && self.total - most < places)
        };
        self.total < places
            || self.place_of_user(stream).map_or(0, users_part) < places.max(self.total / 4 * 3)
            || is_behind_a_hog()
    }
}
