//! Finds out how costly a request is, by running it on a ration of work and seeing whether that is
//! enough.
//!
//! A request's size says nothing of its cost: `HGETALL` is short whatever it reads. So the busier a
//! thread has lately been with costly requests, the smaller the ration that the next one gets. One
//! that runs out is given up, with no trace, and waits its turn among others of its size. Cheap
//! requests so never wait for costly ones. A ration decides when a request runs and by which path
//! it completes, but never its reply.

use std::cell::Cell;
use std::hash::BuildHasher;

use bytes::Bytes;

use crate::keyspace::layout::TAGS;
use crate::meter::cost;
use crate::program::kind;
use crate::{Cells, Command, NextName, Postponed, VisitOrPause};

/// An amount of work in steps, and what becomes of a request that needs more.
#[derive(Clone, Copy)]
pub struct Ration {
    pub steps: usize,
    pub beyond: Postponed,
}

impl Ration {
    /// For when even finding out has taken too long.
    pub const NONE: Ration = Ration { steps: 0, beyond: Postponed::Busy };
    /// About 30 microseconds, which any request may take at any time: a few keys or fields, and no
    /// walk.
    pub const TINY: Ration = Ration { steps: 3_000, beyond: Postponed::Busy };
    /// About as much as a brief script takes.
    pub const LIGHT: Ration = Ration { steps: 20_000, beyond: Postponed::Heavy };
    /// About 5 milliseconds. No more may be needed by a request that completes by the fast path.
    pub const HEAVY: Ration = Ration { steps: 500_000, beyond: Postponed::Long };
    /// Invariant: a request that ran on [`Ration::HEAVY`] runs on this too, or a completed write
    /// would be lost. It reads the same fields of the same keys, and other cells are not counted.
    /// The rest is margin, for a header's few bytes that depend on the leader.
    pub const REPLAY: Ration = Ration { steps: 2 * Ration::HEAVY.steps, beyond: Postponed::Long };
}

const LARGE_CELL_PLACES: usize = 1024;

thread_local! {
    /// Hashes of the names of cells that were lately too large for [`Ration::LIGHT`]. A cell's size
    /// is known only once it has been read, so without this each request of a pipeline would read
    /// it just to be postponed.
    static LARGE_CELLS: [Cell<u64>; LARGE_CELL_PLACES] = const { [const { Cell::new(0) }; _] };
}

/// Gives `visit` the cell's place in [`LARGE_CELLS`], and its hash.
fn with_place<T>(cell: &[u8], visit: impl FnOnce(&Cell<u64>, u64) -> T) -> T {
    let hash = foldhash::fast::FixedState::default().hash_one(cell);
    LARGE_CELLS.with(|places| visit(&places[hash as usize % LARGE_CELL_PLACES], hash))
}

/// Cells that all read as absent once a ration is used up. Readers survive that (see [`Cells`]).
pub struct Rationed<'a> {
    cells: &'a dyn Cells,
    limit: usize,
    spent: Cell<usize>,
    /// Leaves out the cells that requests on different keys share, which a replay may find
    /// otherwise.
    counts_only_keys: bool,
}

impl<'a> Rationed<'a> {
    /// The request's own bytes are charged at once.
    pub fn new(
        cells: &'a dyn Cells,
        ration: Ration,
        command: &Command,
        counts_only_keys: bool,
    ) -> Rationed<'a> {
        // SCAN matches patterns, which can take far longer than reading the names.
        let matching =
            if command.program.first() == Some(&kind::SCAN) { Ration::LIGHT.steps } else { 0 };
        // Each key is charged a lookup later. One for which that can't be enough is not even begun.
        let is_hopeless = command.keys.len() * cost::LOOKUP > ration.steps;
        let spent = if is_hopeless {
            ration.steps + 1
        } else {
            matching + cost::reading(command.program.len())
        };
        Rationed { cells, limit: ration.steps, spent: spent.into(), counts_only_keys }
    }

    pub fn spent(&self) -> usize {
        self.spent.get()
    }

    pub fn is_used_up(&self) -> bool {
        self.spent() > self.limit
    }

    /// A walk passes over deleted cells unseen, so none is known to be tiny.
    fn spend_on_walk(&self, from: &[u8]) -> bool {
        self.spent.set(self.spent().max(Ration::TINY.steps));
        self.spend(from, cost::SEEK)
    }

    fn spend_on_step(&self, cell: &[u8], value: &[u8]) -> bool {
        self.spend(cell, cost::NEXT + cost::reading(cell.len() + value.len()))
    }

    /// False once the ration is used up.
    fn spend(&self, cell: &[u8], steps: usize) -> bool {
        if !self.counts_only_keys || cell.first() == Some(&TAGS) {
            self.spent.set(self.spent() + steps);
        }
        !self.is_used_up()
    }
}

impl Cells for Rationed<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        if self.limit <= Ration::LIGHT.steps && with_place(cell, |place, hash| place.get() == hash)
        {
            self.spent.set(self.spent().max(self.limit + 1));
        }
        let value = self
            .spend(cell, cost::LOOKUP + cost::reading(cell.len()))
            .then(|| self.cells.get(cell))??;
        let steps = cost::reading(value.len());
        if steps > Ration::LIGHT.steps {
            with_place(cell, Cell::set);
        }
        self.spend(cell, steps).then_some(value)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        if self.spend_on_walk(from) {
            self.cells.scan(from, until, &mut |cell, value| {
                self.spend_on_step(cell, value) && visit(cell, value)
            });
        }
    }

    fn scan_run(
        &self,
        from: &[u8],
        until: &[u8],
        next: NextName,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        if self.spend_on_walk(from) {
            self.cells.scan_run(from, until, next, &mut |cell, value| {
                self.spend_on_step(cell, value) && visit(cell, value)
            });
        }
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        if self.spend_on_walk(from) {
            self.cells.scan_resumably(from, until, &mut |cell, value| {
                self.spend_on_step(cell, value.unwrap_or_default()) && visit(cell, value)
            });
        }
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        if self.spend_on_walk(from) {
            self.cells
                .scan_names(from, until, &mut |cell| self.spend_on_step(cell, &[]) && visit(cell));
        }
    }
}
