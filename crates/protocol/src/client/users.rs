//! Keeps one user from having another's requests refused.
//!
//! Requests are refused when too many are waiting, but not those of a user who has few of them. And
//! reads that are costly to run are cheap to send. So the requests of users who may not write count
//! against each other, but not against anybody else's.

use smallvec::SmallVec;

use crate::message::Class;

/// A stream's number has its user's above this many bits.
pub const USER_SHIFT: u32 = 48;
/// The streams of users who may not write have the numbers from this one up.
pub const FIRST_READERS_STREAM: u64 = 1 << 63;
/// Each user may have this part of a queue's limit, whatever the others have.
const SURE_PART: usize = 8;

pub(crate) fn is_readers(stream: u64) -> bool {
    stream >= FIRST_READERS_STREAM
}

pub(super) fn class_of(stream: u64) -> Class {
    if is_readers(stream) { Class::Readers } else { Class::Plain }
}

/// How many of a queue's requests and bytes each user has.
#[derive(Default)]
pub(crate) struct UsersParts {
    /// Sorted. There is usually one, which then lies with its queue's other fields.
    by_user: SmallVec<[(u64, Part); 1]>,
    readers: Part,
}

#[derive(Clone, Copy, Default)]
struct Part {
    requests: usize,
    bytes: usize,
}

impl UsersParts {
    pub fn add(&mut self, stream: u64, bytes: usize) {
        self.change(stream, |it| Part { requests: it.requests + 1, bytes: it.bytes + bytes });
    }

    pub fn remove(&mut self, stream: u64, bytes: usize) {
        self.change(stream, |it| Part { requests: it.requests - 1, bytes: it.bytes - bytes });
    }

    fn change(&mut self, stream: u64, changed: impl Fn(Part) -> Part) {
        if is_readers(stream) {
            self.readers = changed(self.readers);
        }
        let position = self.position_of(stream).unwrap_or_else(|position| {
            self.by_user.insert(position, (stream >> USER_SHIFT, Part::default()));
            position
        });
        let (_, own) = &mut self.by_user[position];
        *own = changed(*own);
        if own.requests == 0 {
            self.by_user.remove(position);
        }
    }

    fn position_of(&self, stream: u64) -> Result<usize, usize> {
        self.by_user.binary_search_by_key(&(stream >> USER_SHIFT), |&(user, _)| user)
    }

    pub fn readers_requests(&self) -> usize {
        self.readers.requests
    }

    /// How many of the whole queue's requests and bytes count against a new request of `stream`.
    pub fn against(&self, stream: u64, (requests, bytes): (usize, usize)) -> (usize, usize) {
        let own = self.position_of(stream).map_or(Part::default(), |it| self.by_user[it].1);
        let spared = if is_readers(stream) { Part::default() } else { self.readers };
        (
            (requests - spared.requests).min(1 + SURE_PART * own.requests),
            (bytes - spared.bytes).min(SURE_PART * own.bytes),
        )
    }
}
