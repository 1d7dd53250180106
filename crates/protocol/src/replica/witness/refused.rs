//! The last requests that a witness has refused, for a conflict or while it campaigned, or that its
//! own machine's client has shown it and still holds.
//!
//! They are no records: they are never saved, confirmed or listed. They only spare their replica a
//! round trip when it turns out to need one's bytes. An abridged entry may refer to it, since the
//! leader need not have seen the conflict. Or other witnesses may list it in a recovery, which
//! serves nobody until it has every listed request.

use std::collections::VecDeque;

use foldhash::HashMap;

use crate::ids::{RequestId, Term};
use crate::settings::{FULL_MESSAGE_BYTES, ReplicaSettings};
use crate::state::State;

/// What a busy shard is sent during a round of votes.
const MOST_BYTES: usize = 4 << 20;
/// What a request is charged beyond its body.
const OVERHEAD: usize = 128;

/// Each request is kept under the term in which it came, since its deadline differs by term.
#[derive(Default)]
pub struct Refused {
    bodies: HashMap<(Term, RequestId), Box<[u8]>>,
    /// The same keys, oldest first.
    order: VecDeque<(Term, RequestId)>,
    bytes: usize,
}

impl Refused {
    /// Keeps a request, in place of the oldest if need be.
    pub fn keep(&mut self, settings: &ReplicaSettings, term: Term, id: RequestId, body: &[u8]) {
        let most_bytes = (settings.witness_bytes / 16).clamp(FULL_MESSAGE_BYTES, MOST_BYTES);
        if body.len() < FULL_MESSAGE_BYTES && self.get(term, id).is_none() {
            self.bodies.insert((term, id), body.into());
            self.order.push_back((term, id));
            self.bytes += body.len() + OVERHEAD;
        }
        while self.bytes > most_bytes {
            self.drop_oldest();
        }
    }

    pub fn get(&self, term: Term, id: RequestId) -> Option<&[u8]> {
        self.bodies.get(&(term, id)).map(|body| &**body)
    }

    /// Drops the oldest requests, as far as the `committed` state has logged or would refuse them.
    pub fn drop_decided(&mut self, committed: &State) {
        while self.order.front().is_some_and(|&(_, id)| !committed.is_new(id)) {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        let oldest = self.order.pop_front().and_then(|key| self.bodies.remove(&key));
        self.bytes -= oldest.expect("there is one").len() + OVERHEAD;
    }
}
