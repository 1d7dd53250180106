//! Keeps the requests that wait for a few keys from having other keys' requests refused.
//!
//! A job or a lock can hold a busy key for seconds. Its writes then use up the shard's room, and
//! are never abandoned. So there is some more room, for the keys that have no such backlog.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use onetrip_commands::Key;

use crate::ids::Now;
use crate::settings::ClientSettings;

/// A request is stuck once it has waited for longer than any round trip takes.
const STUCK_AFTER_US: u64 = 400_000;
/// Finding the keys takes a walk over all the requests, so the result is kept for this long.
const KEPT_US: u64 = 200_000;
/// The further room is this share of the usual.
const RESERVE_DIVISOR: usize = 4;

/// The hashes of the keys of one queue's stuck requests.
#[derive(Default)]
pub(crate) struct StuckKeys {
    hashes: HashSet<u64>,
    until_us: u64,
}

impl StuckKeys {
    /// Has `find` [add](Self::add) the keys anew, unless that was done lately. It is given the time
    /// by which a request must have begun to be stuck.
    pub fn refresh(&mut self, now: Now, find: impl FnOnce(&mut StuckKeys, u64)) {
        if now.mono_us >= self.until_us {
            *self = StuckKeys { hashes: HashSet::default(), until_us: now.mono_us + KEPT_US };
            find(self, now.mono_us.saturating_sub(STUCK_AFTER_US));
        }
    }

    pub fn add(&mut self, keys: &[Key]) {
        self.hashes.extend(keys.iter().map(hash));
    }

    /// Whether a request on `keys` may have a place in the further room, beside so many requests
    /// and bytes.
    pub fn let_pass(
        &self,
        settings: &ClientSettings,
        keys: &[Key],
        (pending, bytes): (usize, usize),
    ) -> bool {
        let fits = |used: usize, room: usize| used < room.saturating_add(room / RESERVE_DIVISOR);
        !self.hashes.is_empty()
            && !keys.iter().any(|key| self.hashes.contains(&hash(key)))
            && fits(pending, settings.max_pending)
            && fits(bytes, settings.max_pending_bytes)
    }
}

fn hash(key: &Key) -> u64 {
    FixedState::default().hash_one(key)
}
