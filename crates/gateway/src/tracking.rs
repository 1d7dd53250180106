//! Which connections have cached which keys, for CLIENT TRACKING.
//!
//! While any connection tracks, the node follows the names of all changed keys in the committed
//! logs, and passes them to [`Tracking::invalidate`].
//!
//! Invariant: a key is noted here before its read is sent, and only while the node follows from an
//! earlier place in the logs. A write that the read does not see commits after that, so it is never
//! missed. If the node loses its place, every tracking connection is closed.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Key, Reply, limits};
use onetrip_driver::UserId;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::roster::Card;

/// About what a tracked key takes beyond its name.
const KEY_OVERHEAD_BYTES: usize = 192;
/// Beyond this much in all, the connection that has the most is told to drop its cache.
const MOST_BYTES: usize = 64 << 20;
/// Of each user. They are all tried on every key that changes.
const MOST_PREFIXES: usize = 256;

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
    prefixes: HashMap<(UserId, Bytes), HashSet<u64>>,
    /// By tag, those of the readers' keys that a script has declared. It may have read any other
    /// key with that tag.
    declared: HashMap<Bytes, HashSet<Bytes>>,
    trackers: HashMap<u64, Tracker>,
    bytes: usize,
}

struct Tracker {
    card: Arc<Card>,
    /// Each behind its tag.
    keys: BTreeSet<(Bytes, Bytes)>,
    /// Those that it has yet to be told of. `None` stands for all keys.
    invalid: Option<HashSet<Bytes>>,
    /// Of both sets.
    bytes: usize,
}

fn cost(key: &[u8]) -> usize {
    key.len() + KEY_OVERHEAD_BYTES
}

fn tagged(key: &[u8]) -> (Bytes, Bytes) {
    (Bytes::copy_from_slice(Key::user(key).tag()), Bytes::copy_from_slice(key))
}

impl Tracker {
    /// Has the connection told of `key`. `total_bytes` are the table's.
    fn tell(&mut self, key: &[u8], total_bytes: &mut usize) {
        if !self.keys.is_empty() && self.keys.remove(&tagged(key)) {
            (self.bytes, *total_bytes) = (self.bytes - cost(key), *total_bytes - cost(key));
        }
        self.add_invalid(key, total_bytes);
    }

    fn add_invalid(&mut self, key: &[u8], total_bytes: &mut usize) {
        if self.invalid.as_mut().is_some_and(|keys| keys.insert(Bytes::copy_from_slice(key))) {
            (self.bytes, *total_bytes) = (self.bytes + cost(key), *total_bytes + cost(key));
        }
        self.card.wake();
    }
}

impl Table {
    /// Forgets all that the connection has read, and has it told so.
    fn drop_cache_of(&mut self, id: u64) {
        let Some(tracker) = self.trackers.get_mut(&id) else { return };
        for (tag, key) in std::mem::take(&mut tracker.keys) {
            if self.readers.get_mut(&key).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.readers.remove(&key);
                let declared = self.declared.get_mut(&tag);
                if declared.is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                    self.declared.remove(&tag);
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
        let listeners = table.prefixes.iter().filter(|((_, prefix), _)| key.starts_with(prefix));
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

    pub(crate) fn enter(
        &self,
        card: &Arc<Card>,
        user: UserId,
        prefixes: Vec<Bytes>,
    ) -> Result<(), Reply> {
        let mut table = self.table.lock();
        let held = table.prefixes.keys().filter(|it| it.0 == user).map(|(_, prefix)| prefix);
        let count = held.chain(&prefixes).collect::<HashSet<_>>().len();
        limits::check("the number of this user's prefixes on this node", count, MOST_PREFIXES)?;
        if !*self.is_followed.borrow() {
            return Err(Reply::error("TRYAGAIN this node cannot follow every shard's changes"));
        }
        let (keys, invalid) = (BTreeSet::new(), Some(HashSet::new()));
        table.trackers.entry(card.id).or_insert(Tracker {
            card: card.clone(),
            keys,
            invalid,
            bytes: 0,
        });
        for prefix in prefixes {
            table.prefixes.entry((user, prefix)).or_default().insert(card.id);
        }
        Ok(())
    }

    pub(crate) fn leave(&self, id: u64) {
        let mut table = self.table.lock();
        table.drop_cache_of(id);
        table.trackers.remove(&id);
        table.prefixes.retain(|_, ids| !(ids.remove(&id) && ids.is_empty()));
    }

    pub(crate) fn note_read(&self, id: u64, key: &[u8], is_by_script: bool) {
        let (table, (tag, key)) = (&mut *self.table.lock(), tagged(key));
        if is_by_script {
            table.declared.entry(tag.clone()).or_default().insert(key.clone());
        }
        let tracker = table.trackers.get_mut(&id).expect("it has entered");
        if tracker.keys.insert((tag, key.clone())) {
            (tracker.bytes, table.bytes) = (tracker.bytes + cost(&key), table.bytes + cost(&key));
            table.readers.entry(key).or_default().insert(id);
            table.make_room();
        }
    }

    /// Has one connection told of these keys. Those that it tracks stay tracked.
    pub(crate) fn invalidate_for<'k>(&self, id: u64, keys: impl Iterator<Item = &'k [u8]>) {
        let table = &mut *self.table.lock();
        let tracker = table.trackers.get_mut(&id).expect("it has entered");
        keys.for_each(|key| tracker.add_invalid(key, &mut table.bytes));
        table.make_room();
    }

    /// What the connection may have cached, of all that a write of these keys may change.
    pub(crate) fn cached_among<'k>(
        &self,
        id: u64,
        keys: impl Iterator<Item = &'k [u8]>,
        is_by_script: bool,
    ) -> Vec<Bytes> {
        let table = self.table.lock();
        let (read, mut cached, mut tags) =
            (&table.trackers[&id].keys, BTreeSet::new(), HashMap::new());
        for (tag, key) in keys.map(tagged) {
            let has_read = |key: &Bytes| read.contains(&(tag.clone(), key.clone()));
            let may_have_built = *tags.entry(tag.clone()).or_insert_with(|| {
                let of_tag = read.range((tag.clone(), Bytes::new())..);
                let of_tag = of_tag.take_while(|(other, _)| is_by_script && *other == tag);
                cached.extend(of_tag.map(|(_, key)| key.clone()));
                let mut declared =
                    table.declared.get(&tag).into_iter().flatten().filter(|it| has_read(it));
                cached.extend(declared.clone().cloned());
                declared.next().is_some()
            });
            let mut prefixes =
                table.prefixes.iter().filter(|((_, prefix), _)| key.starts_with(prefix));
            if may_have_built || has_read(&key) || prefixes.any(|(_, ids)| ids.contains(&id)) {
                cached.insert(key);
            }
        }
        Vec::from_iter(cached)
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
    fn one_users_prefixes_do_not_count_against_another() {
        let (tracking, roster) = (Tracking::default(), Roster::default());
        tracking.begin_following();
        let enter = |id, user, count| {
            let prefixes = (0..count).map(|it| format!("{id}:{it}:").into()).collect();
            tracking.enter(&roster.enter(id, ([127, 0, 0, 1], 1).into()), user, prefixes).is_ok()
        };
        let [hog, other] = [false, true].map(UserId::fresh);
        assert!(enter(1, hog, MOST_PREFIXES) && !enter(2, hog, 1) && enter(3, other, 1));
    }

    #[test]
    fn the_connection_with_the_most_keys_drops_its_cache_when_the_table_is_full() {
        let (tracking, roster) = (Tracking::default(), Roster::default());
        tracking.begin_following();
        for id in [1, 2] {
            tracking
                .enter(&roster.enter(id, ([127, 0, 0, 1], 1).into()), UserId::NODE, Vec::new())
                .unwrap();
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
