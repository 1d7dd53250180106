//! Reads that another thread makes for a replica, since they may have to wait for the disk.

use std::cell::RefCell;

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::token::is_about_a_token;
use onetrip_commands::{Cell, Cells, Command, Deadlines, Effects, Executor, Outcome, VisitOrPause};

use super::Store;
use crate::ids::{Index, Term};

/// Names a [`Warm`], so that the leader knows what was waiting for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WarmId {
    pub(super) term: Term,
    /// Zero if no step waits for it.
    pub(super) number: u64,
    /// How many dry runs the same request has had just before.
    pub(super) repeats: u8,
    /// The store had applied the log through this entry when the read was asked for.
    pub(super) stored: Index,
}

impl WarmId {
    /// Beyond the leader's numbers, and short of a lease holder's.
    const HOT_CELLS: u64 = 1 << 62;

    /// For a read that refills the cache after a restart.
    pub(super) fn for_hot_cells(stored: Index) -> WarmId {
        WarmId { number: WarmId::HOT_CELLS, stored, ..WarmId::default() }
    }

    pub(super) fn is_for_hot_cells(self) -> bool {
        self.number == WarmId::HOT_CELLS
    }
}

/// A dry run that reads what a step needs.
#[derive(Debug)]
pub struct Warm {
    pub(super) id: WarmId,
    pub(super) work: WarmWork,
}

/// What a [`Warm`] has found.
#[derive(Debug)]
pub struct Warmed {
    pub(super) id: WarmId,
    /// The cells that it asked for by name. What it walked over is left in the store's cache.
    pub(super) cells: Effects,
}

impl Warmed {
    /// The list is searched for each cell that the step reads, so it must be short.
    pub(super) const MOST_CELLS: usize = 128;
    /// Many may be on their way at once.
    const MOST_VALUE_BYTES: usize = 16 << 10;

    /// The `store`, which need not be asked for these cells again.
    pub(super) fn over<'a>(&'a self, store: &'a dyn Store) -> impl Store + 'a {
        Layered {
            store,
            get: |cell: &[u8]| find(&self.cells, cell).unwrap_or_else(|| store.get(cell)),
        }
    }
}

#[derive(Debug)]
pub(super) enum WarmWork {
    Command {
        command: Command,
        now_ms: u64,
        is_long: bool,
        /// What the leader will read for the command: its tokens' packs and its tags' homes.
        also_read: Vec<Cell>,
        /// Cells that the leader has in memory. The store may well have them only on disk, since
        /// nobody asks it for them.
        known: Effects,
        /// See [`Warm::wants_neighbours`].
        is_tag_cold: bool,
    },
    Cells(Vec<Cell>),
    Tag(super::leader::TagSearch),
    /// The marks of emptied tags, from this one on.
    Marks(Cell),
    Flush {
        flush: Flush,
        limit: usize,
    },
    Sweep {
        deadlines: Deadlines,
        now_ms: u64,
        from: Cell,
        limit: usize,
    },
}

impl Warm {
    /// Does the reads.
    pub fn run(&self, executor: &mut Executor, store: &dyn Cells) -> Warmed {
        let found = RefCell::new(Effects::new());
        let get = |cell: &[u8]| {
            let (value, found) = (store.get(cell), &mut *found.borrow_mut());
            let is_small = value.as_ref().is_none_or(|it| it.len() <= Warmed::MOST_VALUE_BYTES);
            if is_small && found.len() < Warmed::MOST_CELLS {
                found.push((cell.to_vec(), value.clone()));
            }
            value
        };
        self.read(executor, &Layered { store, get });
        Warmed { id: self.id, cells: found.into_inner() }
    }

    /// Whether a leader waits for it.
    pub fn is_awaited(&self) -> bool {
        self.id.number > 0 && !self.id.is_for_hot_cells()
    }

    /// Whether it is for a player who has just come, and whose other cells will soon be wanted.
    pub fn wants_neighbours(&self) -> bool {
        matches!(self.work, WarmWork::Command { is_tag_cold: true, .. })
    }

    fn read(&self, executor: &mut Executor, cells: &dyn Cells) {
        match &self.work {
            WarmWork::Cells(names) => names.iter().for_each(|cell| drop(cells.get(cell))),
            WarmWork::Command { command, now_ms, is_long, also_read, known, .. } => {
                also_read.iter().for_each(|cell| drop(cells.get(cell)));
                // The real run searches the disk neither for those, nor for a fresh token.
                let stored =
                    |cell: &[u8]| if is_about_a_token(cell) { None } else { cells.get(cell) };
                let get = |cell: &[u8]| find(known, cell).unwrap_or_else(|| stored(cell));
                let cells = &Layered { store: cells, get };
                let outcome = if *is_long {
                    Ok(executor.execute(command, Default::default(), *now_ms, cells))
                } else {
                    executor.execute_briefly(command, Default::default(), *now_ms, cells)
                };
                if let Ok(Outcome::Overdue(key)) = outcome {
                    _ = executor.expire(&key, cells);
                }
            }
            WarmWork::Flush { flush, limit } => drop(flush.advance(executor, *limit, cells)),
            WarmWork::Tag(search) => drop(search.run(cells)),
            WarmWork::Marks(from) => drop(super::leader::marks_from(from, cells)),
            WarmWork::Sweep { deadlines, now_ms, from, limit } => {
                drop(executor.sweep(*deadlines, *now_ms, from, *limit, cells))
            }
        }
    }
}

fn find(cells: &Effects, cell: &[u8]) -> Option<Option<Bytes>> {
    cells.iter().find(|(name, _)| name == cell).map(|(_, value)| value.clone())
}

/// A store with another way to get single cells.
struct Layered<'a, S: ?Sized, G> {
    store: &'a S,
    get: G,
}

impl<S: Cells + ?Sized, G: Fn(&[u8]) -> Option<Bytes>> Cells for Layered<'_, S, G> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        (self.get)(cell)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.store.scan(from, until, visit);
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.store.scan_resumably(from, until, visit);
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.store.scan_names(from, until, visit);
    }
}

impl<S: Store + ?Sized, G: Fn(&[u8]) -> Option<Bytes>> Store for Layered<'_, S, G> {
    fn allow_disk_reads(&self, allow: bool) {
        self.store.allow_disk_reads(allow);
    }

    fn take_missed(&self) -> bool {
        self.store.take_missed()
    }

    fn has_missed(&self) -> bool {
        self.store.has_missed()
    }
}
