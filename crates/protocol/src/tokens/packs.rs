//! The packs that a replica holds in memory, and the writes by which they reach its store.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use onetrip_commands::token::{self, PACK_CELLS};
use onetrip_commands::{Cells, Effects};

use super::index::Index as TokenIndex;
use super::{Periods, TokenOp};
use crate::codec;
use crate::ids::Index;
use crate::prefetch::prefetch_beyond;
use crate::state::{STATE_CELL, State};

/// The packs that the store may lack, as of some point in the log.
#[derive(Clone, Default)]
pub struct Packs {
    pub open: Vec<u8>,
    /// Oldest first: the entry that sealed each, its number, and its records.
    sealed: VecDeque<(Index, u64, Bytes)>,
}

impl Packs {
    /// `periods` must be as they were before `op`, which is in entry `index`.
    pub fn apply(&mut self, periods: &Periods, index: Index, op: &TokenOp) {
        match op {
            TokenOp::Keep { id, header } => {
                token::push_record(&mut self.open, *id, header);
                self.open.last().inspect(|&end| prefetch_beyond(end));
            }
            TokenOp::SealPack => {
                assert!(!self.open.is_empty(), "only a pack with records is sealed");
                // `sealed` finds them by binary search.
                assert!(self.sealed.back().is_none_or(|&(_, last, _)| last < periods.open_pack));
                self.sealed.push_back((
                    index,
                    periods.open_pack,
                    std::mem::take(&mut self.open).into(),
                ));
            }
            _ => {}
        }
    }

    pub fn sealed(&self, number: u64) -> Option<Bytes> {
        let position = self.sealed.binary_search_by_key(&number, |&(_, number, _)| number).ok()?;
        Some(self.sealed[position].2.clone())
    }

    pub fn handle_stored(&mut self, stored: Index) {
        while self.sealed.pop_front_if(|(index, ..)| *index <= stored).is_some() {}
    }
}

/// One replica's tokens as of its last committed entry. The index may be ahead of that.
pub struct Tokens {
    pub index: TokenIndex,
    pub packs: Packs,
    /// What the next apply batch must write, apart from the open pack.
    writes: Effects,
    /// The open pack has records that no apply batch has had.
    open_has_grown: bool,
}

impl Tokens {
    /// `periods` are those in the same cells as `saved`.
    pub fn new(mut saved: SavedTokens, periods: &Periods) -> Tokens {
        saved.index.expect(0);
        let open = saved.last_pack.filter(|(number, _)| *number == periods.open_pack);
        let packs = Packs {
            open: open.map(|(_, records)| records).unwrap_or_default(),
            ..Packs::default()
        };
        Tokens { index: saved.index, packs, writes: Effects::new(), open_has_grown: false }
    }

    /// Takes a committed `op` of entry `index`, and `periods` as they were before it. A leader has
    /// indexed every token in its log already.
    pub fn apply(&mut self, periods: &Periods, index: Index, op: &TokenOp, is_indexed: bool) {
        self.packs.apply(periods, index, op);
        match op {
            TokenOp::Keep { id, .. } => {
                self.open_has_grown = true;
                if !is_indexed {
                    self.index.insert(*id, periods.open_pack);
                }
            }
            TokenOp::SealPack => {
                self.open_has_grown = false;
                self.writes.push((
                    token::pack_cell(periods.open_pack),
                    self.packs.sealed(periods.open_pack),
                ));
            }
            TokenOp::DropPeriod => self.delete(periods.oldest().expect("a period has ended").0),
            TokenOp::DropAll => self.delete(periods.first_pack..periods.open_pack),
            _ => {}
        }
    }

    /// `packs` must be the oldest.
    fn delete(&mut self, packs: Range<u64>) {
        self.index.forget_below(packs.end);
        self.writes.extend(packs.map(|number| (token::pack_cell(number), None)));
    }

    /// The writes that bring the packs' cells up to date.
    ///
    /// They include the open pack. So the cells at an index are the same on every replica, wherever
    /// its apply batches fell, and the log before an apply batch is not needed again.
    pub fn take_writes(&mut self, periods: &Periods) -> Effects {
        if std::mem::take(&mut self.open_has_grown) {
            self.writes.push((
                token::pack_cell(periods.open_pack),
                Some(Bytes::copy_from_slice(&self.packs.open)),
            ));
        }
        std::mem::take(&mut self.writes)
    }
}

/// The tokens in a replica's saved cells, or in a snapshot's.
///
/// Making it reads every pack, so the host does that away from the shards' threads, before the
/// replica gets those cells. In return a running replica is always ready to lead.
#[derive(Default)]
pub struct SavedTokens {
    index: TokenIndex,
    /// How many packs the state says there are, until the first has shown how many tokens that
    /// makes.
    packs_expected: Option<u64>,
    last_pack: Option<(u64, Vec<u8>)>,
}

impl SavedTokens {
    /// One that has yet to be shown the cells. `seed` should be random.
    pub fn new(seed: u64) -> SavedTokens {
        SavedTokens { index: TokenIndex::new(seed), ..SavedTokens::default() }
    }

    /// `cells` must be allowed to wait for the disk.
    pub fn read(cells: &dyn Cells, seed: u64) -> SavedTokens {
        SavedTokens::read_beside(cells.get(STATE_CELL).as_deref(), cells, seed)
    }

    /// The same for a snapshot's cells, which get their `state` last.
    pub fn read_beside(state: Option<&[u8]>, cells: &dyn Cells, seed: u64) -> SavedTokens {
        let mut saved = SavedTokens::new(seed);
        state.inspect(|state| saved.note(STATE_CELL, state));
        cells.scan(PACK_CELLS.0, PACK_CELLS.1, &mut |cell, value| {
            saved.note(cell, value);
            true
        });
        saved
    }

    /// Takes cells of any kind, in the order of their names.
    pub fn note(&mut self, cell: &[u8], value: &[u8]) {
        if cell == STATE_CELL
            && let Ok(State { tokens, .. }) = codec::decode(value)
        {
            self.packs_expected = Some(tokens.open_pack - tokens.first_pack);
        }
        let Some(number) = token::pack_number(cell) else { return };
        if let Some(packs) = self.packs_expected.take() {
            self.index.expect(packs as usize * token::records(value).count());
        }
        for record in token::records(value) {
            self.index.insert(record.expect("a stored pack is well formed").0, number);
        }
        self.last_pack = Some((number, value.to_vec()));
    }
}
