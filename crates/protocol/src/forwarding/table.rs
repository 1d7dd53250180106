//! A gateway's incomplete forwarded requests to one shard, by number and by stream and key.

use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use super::by_key::ByKey;
use crate::client::{Numbered, ReadersPart, stream_key};
use crate::ids::{Seq, SessionId};

/// What a request is charged beyond its program.
const OVERHEAD_BYTES: usize = 256;

/// A request that has been forwarded and has not ended.
pub struct Entry<T> {
    /// None once the caller has been answered.
    pub token: Option<T>,
    pub stream: u64,
    pub command: Command,
    /// The session that it is logged under. None for a read that needs no logging.
    pub session: Option<SessionId>,
    /// Its newest copy is in the gateway's own session, and not the owner's.
    pub is_local: bool,
    /// How many copies of any request the gateway had sent with this one's newest.
    pub sent_as: u64,
    pub began_us: u64,
    /// When it was sent, or the owner was last asked about it.
    pub checked_us: u64,
}

impl<T> Entry<T> {
    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.command.program.len()
    }
}

pub struct Table<T> {
    entries: Numbered<Entry<T>>,
    /// Each entry, under a hash of its stream with each of its keys.
    by_key: ByKey,
    bytes: usize,
    readers: ReadersPart,
}

/// A stream's order is kept on these. A token is in few commands, and those share their other keys
/// too.
fn ordered_keys(command: &Command) -> impl Iterator<Item = &Key> {
    command.keys.iter().filter(|key| !key.is_token())
}

impl<T> Default for Table<T> {
    fn default() -> Table<T> {
        Table {
            entries: Numbered::default(),
            by_key: ByKey::default(),
            bytes: 0,
            readers: ReadersPart::default(),
        }
    }
}

impl<T> Table<T> {
    /// `number` must be one more than the last.
    pub fn insert(&mut self, number: Seq, entry: Entry<T>) {
        for key in ordered_keys(&entry.command) {
            self.by_key.insert(stream_key(entry.stream, key), number);
        }
        self.bytes += entry.bytes();
        self.readers.add(entry.stream, entry.bytes());
        self.entries.insert(number, entry);
    }

    pub fn remove(&mut self, number: Seq) -> Option<Box<Entry<T>>> {
        let entry = self.entries.remove(number)?;
        for key in ordered_keys(&entry.command) {
            self.by_key.remove(stream_key(entry.stream, key), number);
        }
        self.bytes -= entry.bytes();
        self.readers.remove(entry.stream, entry.bytes());
        Some(entry)
    }

    pub fn get(&self, number: Seq) -> Option<&Entry<T>> {
        self.entries.get(number)
    }

    /// The entry's stream and command must not be changed.
    pub fn get_mut(&mut self, number: Seq) -> Option<&mut Entry<T>> {
        self.entries.get_mut(number)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Seq, &Entry<T>)> {
        self.entries.iter()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The entries and bytes that count against a new request of `stream`.
    pub fn against(&self, stream: u64) -> (usize, usize) {
        self.readers.against(stream, (self.len(), self.bytes))
    }

    /// The newest entry of `stream` on `key`, of those below `number`.
    pub fn last_on(&self, stream: u64, key: &Key, number: Seq) -> Option<Seq> {
        let hash = stream_key(stream, key);
        // Replay relies on a write sharing a key with each that it follows, so a hash is not
        // enough.
        let is_on_key = |&earlier: &Seq| {
            let entry = self.get(earlier).expect("only entries are indexed");
            entry.stream == stream && entry.command.keys.binary_search(key).is_ok()
        };
        self.by_key.below(hash, number).find(is_on_key)
    }

    /// The entries that a command of `stream` with this number comes right behind, in order.
    pub fn predecessors(&self, stream: u64, command: &Command, number: Seq) -> SmallVec<[Seq; 2]> {
        let mut found: SmallVec<_> =
            ordered_keys(command).filter_map(|key| self.last_on(stream, key, number)).collect();
        found.sort_unstable();
        found.dedup();
        found
    }
}
