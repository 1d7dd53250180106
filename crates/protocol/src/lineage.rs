//! Tells a log from another that has the same indexes and terms.
//!
//! If most disks go back to earlier copies, the log grows again with other entries. No rule of the
//! protocol depends on noticing that, but a cursor of the change feed outlives it. So each entry
//! has a *history id*, which stands for the log up to it.
//!
//! A leader writes one sequence of entries, so the id need change only when the leader does. It
//! changes at each entry that has no data, as a term's first has none, and at a leader's first
//! entry that has some. That one begins with an [`Op::Nonce`], which no other run of any replica
//! repeats.
//!
//! The replicated state has the newer ids. Each id that has been succeeded also gets a cell, which
//! every replica writes for itself, so that a cursor of any age can be checked.

use std::collections::VecDeque;

use bytes::Bytes;
use onetrip_commands::{Cell, Cells};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::entry::{self, Op};
use crate::ids::Index;

/// Two logs that have the same id at an index are alike up to it, but for one chance in 2³².
pub type HistoryId = u32;

/// About 32 elections. The state is written often, so it must stay small.
const MOST_CHANGES: usize = 64;
/// The cell of an id is named by the first of these and the last index that has the id, and sorts
/// before the second. It holds the first such index, and the id.
const CELLS: (&[u8], &[u8]) = (b"\0history:", b"\0history;");

/// The id of the entry at `index`, which has this data and follows one with the id `before`.
///
/// Two ids never lead to the same one, so logs that have once differed never look alike again.
pub fn next_id(before: HistoryId, index: Index, data: &[u8]) -> HistoryId {
    let nonce = match entry::ops(data).next() {
        Some(Op::Nonce(nonce)) => nonce,
        _ if data.is_empty() => 0,
        _ => return before,
    };
    // An odd number with well-mixed bits.
    const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
    let salt = ((nonce ^ index.wrapping_mul(FACTOR)).wrapping_mul(FACTOR) >> 32) as HistoryId;
    (before ^ salt).wrapping_mul(FACTOR as HistoryId).rotate_left(15)
}

/// The id of the entry at `index`. `None` until the cells have the entry at which it changed.
pub fn stored_id(index: Index, cells: &dyn Cells) -> Option<HistoryId> {
    let mut found: Option<(Index, HistoryId)> = None;
    cells.scan(&cell(index), CELLS.1, &mut |_, value| {
        found = codec::decode(value).ok();
        false
    });
    found.filter(|&(from, _)| from <= index).map(|(_, id)| id)
}

fn cell(last: Index) -> Cell {
    [CELLS.0, &last.to_be_bytes()].concat()
}

/// The ids of a log's newer entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The entries at which the id changed, oldest first. Before the first change it is zero.
    changes: VecDeque<(Index, HistoryId)>,
}

impl Lineage {
    /// Takes the log's next entry. If that ends an id, it returns the cell to write for that.
    pub fn extend(&mut self, index: Index, data: &[u8]) -> Option<(Cell, Bytes)> {
        let id = Some(next_id(self.last(), index, data)).filter(|&id| id != self.last())?;
        let ended = self.changes.back().copied().unwrap_or_default();
        if self.changes.len() == MOST_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back((index, id));
        Some((cell(index - 1), codec::encode(&ended)))
    }

    /// The id of the last entry.
    pub fn last(&self) -> HistoryId {
        self.changes.back().map_or(0, |&(_, id)| id)
    }

    /// The id of an entry that it has taken. `None` if that is too old: see [`stored_id`].
    pub fn at(&self, index: Index) -> Option<HistoryId> {
        let change = self.changes.iter().rfind(|&&(from, _)| from <= index);
        change.map(|&(_, id)| id).or((self.changes.len() < MOST_CHANGES).then_some(0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::entry::Builder;

    /// One term for each nonce: Raft's empty entry, the leader's first, and one more.
    fn log(nonces: impl Iterator<Item = u64>) -> (Vec<Vec<u8>>, Lineage) {
        let entry = |nonce: Option<u64>| {
            let mut builder = Builder::default();
            builder.push_op(&Op::Barrier);
            nonce.into_iter().for_each(|nonce| builder.begin_with(&Op::Nonce(nonce)));
            builder.finish()
        };
        let log: Vec<_> = nonces.flat_map(|it| [vec![], entry(Some(it)), entry(None)]).collect();
        let mut lineage = Lineage::default();
        (1..).zip(&log).for_each(|(index, data)| _ = lineage.extend(index, data));
        (log, lineage)
    }

    #[test]
    fn logs_have_the_same_ids_exactly_as_far_as_they_are_alike() {
        let ((_, one), (_, other)) = (log([1, 2, 4].into_iter()), log([1, 3, 4].into_iter()));
        for index in 0..=9 {
            assert_eq!(one.at(index).unwrap() == other.at(index).unwrap(), index <= 4, "{index}");
        }
        assert_ne!(one.at(3), one.at(4), "a term's empty entry may stand where a write stood");
    }

    #[test]
    fn the_cells_have_every_id_but_the_newest() {
        let (mut lineage, mut cells, mut ids) = (Lineage::default(), BTreeMap::new(), vec![0]);
        for (index, data) in (1..).zip(log(1..=100).0) {
            cells.extend(lineage.extend(index, &data));
            ids.push(lineage.last());
        }
        for (index, id) in (0..).zip(ids) {
            assert_eq!(stored_id(index, &cells), (id != lineage.last()).then_some(id), "{index}");
        }
    }

    #[test]
    fn an_id_that_is_too_old_to_check_leads_to_the_newest_only_if_it_is_right() {
        let (entries, lineage) = log(1..=100);
        assert_eq!((lineage.at(3), lineage.changes.len()), (None, MOST_CHANGES));
        let follow =
            |id| (4..).zip(&entries[3..]).fold(id, |id, (index, data)| next_id(id, index, data));
        assert_eq!(follow(log(1..=1).1.last()), lineage.last());
        assert_ne!(follow(log(2..=2).1.last()), lineage.last());
    }
}
