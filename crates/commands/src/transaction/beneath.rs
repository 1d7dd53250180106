//! Lets a command run *beneath* a lock: as if the key were free, and leaving it locked.
//!
//! That is sound only while the lock's holder has not been told the key's value, which the leader
//! alone knows.

use bytes::Bytes;

use super::AttemptId;
use crate::cells::VisitOrPause;
use crate::keyspace::{Header, layout};
use crate::{Cell, Cells, Effects, Key};

/// A shard with some of its locks hidden.
pub struct Beneath<'a> {
    cells: &'a dyn Cells,
    hidden: Vec<HiddenLock>,
}

struct HiddenLock {
    cell: Cell,
    holder: AttemptId,
    /// The key's header without its holder.
    header: Option<Bytes>,
}

impl<'a> Beneath<'a> {
    /// Hides each of `locks` that its attempt does hold.
    pub fn new(cells: &'a dyn Cells, locks: &[(Key, AttemptId)]) -> Beneath<'a> {
        let hide = |(key, id): &(Key, AttemptId)| {
            let cell = layout::header_cell(key);
            let mut header = Header::of_cell(cells.get(&cell).as_ref());
            let holder = header.holder.take_if(|holder| holder == id)?;
            Some(HiddenLock { cell, holder, header: header.encode() })
        };
        Beneath { cells, hidden: locks.iter().filter_map(hide).collect() }
    }

    /// Puts the locks back into the headers that a command has written.
    pub fn restore_locks(&self, effects: &mut Effects) {
        for (cell, value) in effects {
            if let Some(lock) = self.hidden_in(cell) {
                *value =
                    Header { holder: Some(lock.holder.clone()), ..Header::of_cell(value.as_ref()) }
                        .encode();
            }
        }
    }

    fn hidden_in(&self, cell: &[u8]) -> Option<&HiddenLock> {
        self.hidden.iter().find(|lock| lock.cell == cell)
    }
}

/// What an effect would write if no transaction had locked or claimed its key. It is for comparing
/// two runs.
pub fn without_locks(cell: &[u8], value: Option<Bytes>) -> Option<Bytes> {
    if layout::owner_of(cell).is_none_or(|(_, header_bytes)| header_bytes < cell.len()) {
        return value;
    }
    Header { holder: None, claimant: None, ..Header::of_cell(value.as_ref()) }.encode()
}

/// A command that names its keys scans only their fields, so no scan meets a header.
impl Cells for Beneath<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.hidden_in(cell).map_or_else(|| self.cells.get(cell), |lock| lock.header.clone())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.cells.scan(from, until, visit);
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.cells.scan_names(from, until, visit);
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.cells.scan_resumably(from, until, visit);
    }
}
