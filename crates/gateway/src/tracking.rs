//! Which connections have cached which keys, for CLIENT TRACKING.
//!
//! While any connection tracks, the node follows the names of all changed keys in the committed
//! logs, and passes them to [`Tracking::invalidate`].
//!
//! Invariant: a key is noted here before its read is sent, and only while the node follows from an
//! earlier place in the logs. A write that the read does not see commits after that, so it is never
//! missed. If the node loses its place, every tracking connection is closed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Key;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::roster::Card;

/// About what a tracked key takes beyond its name.
const KEY_OVERHEAD_BYTES: usize = 192;
/// Beyond this much in all, the connection that has the most is told to drop its cache.
const MOST_BYTES: usize = 64 << 20;

/// One node's table of tracked keys.
#[derive(Default)]
pub struct Tracking {
    table: Mutex<Table>,
    is_followed: watch::Sender<bool>,
    wanted: Notify,
}

#[derive(Default)]
struct Table {
    /// The ids of the connections that have read each key since it last changed.
    readers: HashMap<Bytes, HashSet<u64>>,
    /// The same for BCAST, whose prefixes stay.
    prefixes: HashMap<Bytes, HashSet<u64>>,
    /// By tag, those of the readers' keys that a script has declared. It may have read any other
    /// key with that tag.
    declared: HashMap<Bytes, HashSet<Bytes>>,
    trackers: HashMap<u64, Tracker>,
    bytes: usize,
}

struct Tracker {
    card: Arc<Card>,
    keys: HashSet<Bytes>,
    /// Those that it has yet to be told of. `None` stands for all keys.
    invalid: Option<HashSet<Bytes>>,
    /// Of both sets.
    bytes: usize,
}

fn cost(key: &[u8]) -> usize {
    key.len() + KEY_OVERHEAD_BYTES
}

impl Tracker {
    /// Has the connection told of `key`. `total_bytes` are the table's.
    fn tell(&mut self, key: &[u8], total_bytes: &mut usize) {
        let key_cost = |is: bool| if is { cost(key) } else { 0 };
        let freed = key_cost(self.keys.remove(key));
        let invalid = self.invalid.as_mut();
        let taken = key_cost(invalid.is_some_and(|keys| keys.insert(Bytes::copy_from_slice(key))));
        (self.bytes, *total_bytes) = (self.bytes + taken - freed, *total_bytes + taken - freed);
        self.card.wake();
    }
}

impl Table {
    /// Forgets all that the connection has read, and has it told so.
    fn drop_cache_of(&mut self, id: u64) {
        let Some(tracker) = self.trackers.get_mut(&id) else { return };
        for key in std::mem::take(&mut tracker.keys) {
            if self.readers.get_mut(&key).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.readers.remove(&key);
                let tagged = Key::user(&key);
                let declared = self.declared.get_mut(tagged.tag());
                if declared.is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                    self.declared.remove(tagged.tag());
                }
            }
        }
        self.bytes -= std::mem::take(&mut tracker.bytes);
        tracker.invalid = None;
        tracker.card.wake();
    }

    fn make_room(&mut self) {
        while self.bytes > MOST_BYTES {
            let largest = self.trackers.iter().max_by_key(|(_, tracker)| tracker.bytes);
            self.drop_cache_of(*largest.expect("somebody has the bytes").0);
        }
    }
}

impl Tracking {
    /// Returns when a connection waits for the logs to be followed.
    pub async fn wait_until_wanted(&self) {
        self.wanted.notified().await;
    }

    /// Call once the node has a place in every log that is before any later write.
    pub fn begin_following(&self) {
        self.is_followed.send_replace(true);
    }

    /// Call before the node gives its places up.
    pub fn end_following(&self) {
        let table = self.table.lock();
        self.is_followed.send_replace(false);
        table.trackers.values().for_each(|tracker| tracker.card.kill());
    }

    /// Whether any connection tracks.
    pub fn is_in_use(&self) -> bool {
        !self.table.lock().trackers.is_empty()
    }

    /// Has those told who may have cached the key.
    pub fn invalidate(&self, key: &[u8]) {
        let table = &mut *self.table.lock();
        let mut tell = |id: u64, key: &[u8]| {
            let tracker = table.trackers.get_mut(&id).expect("a tracker leaves no id behind");
            tracker.tell(key, &mut table.bytes);
        };
        table.readers.remove(key).into_iter().flatten().for_each(|id| tell(id, key));
        let listeners = table.prefixes.iter().filter(|(prefix, _)| key.starts_with(prefix));
        listeners.flat_map(|(_, ids)| ids).for_each(|&id| tell(id, key));
        if !table.declared.is_empty() {
            for declared in table.declared.remove(Key::user(key).tag()).into_iter().flatten() {
                for id in table.readers.remove(&declared).into_iter().flatten() {
                    tell(id, &declared);
                    tell(id, key);
                }
            }
        }
        table.make_room();
    }

    /// Has every connection told to drop its cache.
    pub fn invalidate_all(&self) {
        let mut table = self.table.lock();
        for id in Vec::from_iter(table.trackers.keys().copied()) {
            table.drop_cache_of(id);
        }
    }

    /// Returns once the logs are followed.
    pub(crate) async fn ask_to_follow(&self) {
        if !*self.is_followed.borrow() {
            self.wanted.notify_one();
        }
        _ = self.is_followed.subscribe().wait_for(|&is_followed| is_followed).await;
    }

    pub(crate) fn prefix_count(&self) -> usize {
        self.table.lock().prefixes.len()
    }

    /// False if the logs are not followed.
    pub(crate) fn enter(&self, card: &Arc<Card>, prefixes: Vec<Bytes>) -> bool {
        let mut table = self.table.lock();
        let is_followed = *self.is_followed.borrow();
        if is_followed {
            let (keys, invalid) = (HashSet::new(), Some(HashSet::new()));
            table.trackers.entry(card.id).or_insert(Tracker {
                card: card.clone(),
                keys,
                invalid,
                bytes: 0,
            });
            for prefix in prefixes {
                table.prefixes.entry(prefix).or_default().insert(card.id);
            }
        }
        is_followed
    }

    pub(crate) fn leave(&self, id: u64) {
        let mut table = self.table.lock();
        table.drop_cache_of(id);
        table.trackers.remove(&id);
        table.prefixes.retain(|_, ids| !(ids.remove(&id) && ids.is_empty()));
    }

    pub(crate) fn note_read(&self, id: u64, key: &[u8], is_by_script: bool) {
        let (table, key) = (&mut *self.table.lock(), Bytes::copy_from_slice(key));
        if is_by_script {
            let tag = Bytes::copy_from_slice(Key::user(&key).tag());
            table.declared.entry(tag).or_default().insert(key.clone());
        }
        let tracker = table.trackers.get_mut(&id).expect("it has entered");
        if tracker.keys.insert(key.clone()) {
            (tracker.bytes, table.bytes) = (tracker.bytes + cost(&key), table.bytes + cost(&key));
            table.readers.entry(key).or_default().insert(id);
            table.make_room();
        }
    }

    pub(crate) fn may_have_cached(&self, id: u64, key: &[u8]) -> bool {
        let table = self.table.lock();
        table.trackers[&id].keys.contains(key)
            || table
                .prefixes
                .iter()
                .any(|(prefix, ids)| key.starts_with(prefix) && ids.contains(&id))
    }

    /// The keys that the connection has yet to be told of. `None` stands for all keys.
    pub(crate) fn take_invalid(&self, id: u64) -> Option<HashSet<Bytes>> {
        let table = &mut *self.table.lock();
        let tracker = table.trackers.get_mut(&id).expect("it has entered");
        let invalid = tracker.invalid.replace(HashSet::new());
        let freed: usize = invalid.iter().flatten().map(|key| cost(key)).sum();
        (tracker.bytes, table.bytes) = (tracker.bytes - freed, table.bytes - freed);
        invalid
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::roster::Roster;

    #[test]
    fn the_connection_with_the_most_keys_drops_its_cache_when_the_table_is_full() {
        let (tracking, roster) = (Tracking::default(), Roster::default());
        tracking.begin_following();
        for id in [1, 2] {
            assert!(tracking.enter(&roster.enter(id, ([127, 0, 0, 1], 1).into()), Vec::new()));
            tracking.note_read(id, b"shared", false);
        }
        (0..MOST_BYTES / 4000)
            .for_each(|at| tracking.note_read(2, format!("{at:4000}").as_bytes(), true));
        tracking.invalidate(b"shared");
        assert_eq!(tracking.take_invalid(1), Some(["shared".into()].into()));
        assert_eq!(tracking.take_invalid(2), None);
        [1, 2].into_iter().for_each(|id| tracking.leave(id));
        let table = tracking.table.lock();
        assert_eq!((table.bytes, table.readers.len(), table.declared.len()), (0, 0, 0));
    }
}
