//! Puts an apply batch's writes in the order of their cells.
//!
//! The names lie scattered over megabytes of entries and begin alike, so comparing two of them
//! costs two misses of the processor's cache to learn little. Instead they are gathered in one
//! place, and each round sorts them by eight of their bytes.

use onetrip_protocol::prefetch::prefetch;

/// A cell's name, and its value unless it is deleted.
pub type Write<'a> = (&'a [u8], Option<&'a [u8]>);

/// Runs of up to this many writes are sorted by their whole names.
const SHORT_RUN: usize = 8;
/// So are names that agree in this many bytes, which bounds the rounds.
const MAX_DEPTH_BYTES: usize = 128;

/// A value is fetched into the processor's cache this many writes before its turn.
const FETCHED_AHEAD: usize = 4;

/// Keeps its buffer from one batch to the next.
#[derive(Default)]
pub struct Sorter {
    names: Vec<u8>,
}

impl Sorter {
    /// The last write to each cell, in order.
    pub fn newest_in_order<'a>(
        &'a mut self,
        writes: impl Iterator<Item = Write<'a>>,
    ) -> impl Iterator<Item = Write<'a>> {
        self.names.clear();
        let mut writes: Vec<_> = writes.inspect(|it| self.names.extend_from_slice(it.0)).collect();
        let mut names = &self.names[..];
        for (name, _) in &mut writes {
            (*name, names) = names.split_at(name.len());
        }
        let mut order: Vec<_> = (0..writes.len()).map(|position| (0, position)).collect();
        let mut newest = Vec::with_capacity(writes.len());
        sort(&writes, &mut order, 0, &mut newest);
        (0..newest.len()).map(move |position| {
            if let Some((_, Some(value))) = newest.get(position + FETCHED_AHEAD) {
                prefetch(value);
            }
            newest[position]
        })
    }
}

/// `run` has a place for the sort key and a position in `writes`. Its names agree in their first
/// `depth` bytes, where a name that is too short counts as padded with zeros.
fn sort<'a>(
    writes: &[Write<'a>],
    run: &mut [(u64, usize)],
    depth: usize,
    newest: &mut Vec<Write<'a>>,
) {
    let name = |position: usize| writes[position].0;
    let is_exhausted = || run.iter().all(|&(_, position)| name(position).len() <= depth);
    if run.len() <= SHORT_RUN || depth >= MAX_DEPTH_BYTES || is_exhausted() {
        run.sort_unstable_by_key(|&(_, position)| (name(position), position));
        let cells = run.chunk_by(|a, b| name(a.1) == name(b.1));
        return newest.extend(cells.map(|same_cell| writes[same_cell[same_cell.len() - 1].1]));
    }
    for (key, position) in run.iter_mut() {
        *key = eight_bytes(name(*position).get(depth..).unwrap_or_default());
    }
    run.sort_unstable_by_key(|&(key, _)| key);
    run.chunk_by_mut(|a, b| a.0 == b.0).for_each(|run| sort(writes, run, depth + 8, newest));
}

fn eight_bytes(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(
        bytes
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0))),
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_whatever_the_names_share() {
        let mut random = SmallRng::seed_from_u64(1);
        for shared_bytes in [0, 5, 8, 30, 2 * MAX_DEPTH_BYTES] {
            // Zeros at the end of a name must not be taken for padding.
            let mut name = || {
                let rest: Vec<u8> =
                    (0..random.random_range(0..12)).map(|_| random.random_range(0..2)).collect();
                [vec![7; shared_bytes], rest].concat()
            };
            let owned: Vec<_> = (0..5000u32).map(|turn| (name(), turn.to_le_bytes())).collect();
            let writes: Vec<Write> = owned
                .iter()
                .map(|(name, value)| (&name[..], (value[0] > 9).then_some(&value[..])))
                .collect();
            let mut tree = BTreeMap::new();
            tree.extend(writes.iter().copied());
            assert!(Sorter::default().newest_in_order(writes.iter().copied()).eq(tree));
        }
    }
}
