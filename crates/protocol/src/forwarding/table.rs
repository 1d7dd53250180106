//! A gateway's incomplete forwarded requests to one shard, by number and by line.

use onetrip_commands::{Command, Key};
use smallvec::SmallVec;

use crate::client::{Numbered, StuckKeys, UsersParts};
use crate::ids::{Now, Seq, SessionId};
use crate::line::{Line, LineIndex};
use crate::settings::ClientSettings;

/// What a request is charged beyond its program.
const OVERHEAD_BYTES: usize = 256;

/// A request that has been forwarded and has not ended.
pub struct Entry<T> {
    /// None once the caller has been answered.
    pub token: Option<T>,
    pub stream: u64,
    pub command: Command,
    pub lines: SmallVec<[Line; 2]>,
    /// The session that it is logged under. None for a read that needs no logging.
    pub session: Option<SessionId>,
    /// The session that a read's only plain copy has named. The leader runs that copy only ahead of
    /// one that is logged under this session, and so ahead of whatever follows the read.
    pub named_session: Option<SessionId>,
    /// Its newest copy is in the gateway's own session, and not the owner's.
    pub is_local: bool,
    /// How many copies of any request the gateway had sent with this one's newest.
    pub sent_as: u64,
    pub began_us: u64,
    pub deadline_us: u64,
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
    by_line: LineIndex,
    bytes: usize,
    users: UsersParts,
    stuck_keys: StuckKeys,
}

impl<T> Default for Table<T> {
    fn default() -> Table<T> {
        Table {
            entries: Numbered::default(),
            by_line: LineIndex::default(),
            bytes: 0,
            users: UsersParts::default(),
            stuck_keys: StuckKeys::default(),
        }
    }
}

impl<T> Table<T> {
    /// `number` must be one more than the last.
    pub fn insert(&mut self, number: Seq, entry: Entry<T>) {
        for &line in &entry.lines {
            self.by_line.insert(line, number);
        }
        self.bytes += entry.bytes();
        self.users.add(entry.stream, entry.bytes());
        self.entries.insert(number, entry);
    }

    pub fn prefetch_next(&self) {
        self.entries.prefetch_next();
    }

    pub fn remove(&mut self, number: Seq) -> Option<Box<Entry<T>>> {
        let entry = self.entries.remove(number)?;
        for &line in &entry.lines {
            self.by_line.remove(line, number);
        }
        self.bytes -= entry.bytes();
        self.users.remove(entry.stream, entry.bytes());
        Some(entry)
    }

    pub fn get(&self, number: Seq) -> Option<&Entry<T>> {
        self.entries.get(number)
    }

    /// The entry's stream, command and lines must not be changed.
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

    /// Whether there is room for a new request of `stream` on `keys`.
    pub fn has_room(
        &mut self,
        settings: &ClientSettings,
        now: Now,
        stream: u64,
        keys: &[Key],
    ) -> bool {
        let (pending, bytes) = self.users.against(stream, (self.len(), self.bytes));
        if pending < settings.max_pending && bytes < settings.max_pending_bytes {
            return true;
        }
        self.stuck_keys.refresh(now, |stuck, began_by_us| {
            let old = self.entries.iter().take_while(|(_, it)| it.began_us <= began_by_us);
            old.for_each(|(_, it)| stuck.add(&it.command.keys));
        });
        self.stuck_keys.let_pass(settings, keys, (pending, bytes))
    }

    /// Whether any entry is in that line.
    pub fn has(&self, line: Line) -> bool {
        self.by_line.before(line, Seq::MAX).is_some()
    }

    /// The entries that a command with these lines and this number comes right behind, in order.
    pub fn predecessors(&self, lines: &[Line], number: Seq) -> SmallVec<[Seq; 2]> {
        let mut found: SmallVec<_> =
            lines.iter().filter_map(|&it| self.by_line.before(it, number)).collect();
        found.sort_unstable();
        found.dedup();
        found
    }
}
