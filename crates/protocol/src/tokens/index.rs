//! Which pack has a token, in about ten bytes of memory for each.
//!
//! Tokens arrive and expire in order, so the index is a queue of hash tables. The newest takes
//! tokens until it is full, and the oldest is freed whole once its packs are gone. No table ever
//! grows or has an entry removed.
//!
//! The tables are far larger than the processor's caches, so nearly all of the cost is waiting for
//! memory. They are plain arrays with linear probing, which lets several such waits overlap; a
//! library's table would not.
//!
//! Invariant: it names the pack of every token that is kept. It may name others too, so whoever
//! asks must look in the pack. That lets a leader add tokens as it logs them, with nothing to undo
//! if they never commit.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use onetrip_commands::token::TokenId;
use smallvec::SmallVec;

use crate::prefetch::prefetch;

/// The least number of tokens that a table has room for.
const MIN_TOKENS: usize = 256;
/// Up to this many tokens each, tables are sized to be few. Beyond it they are sized to waste
/// little.
const SMALL_TOKENS: usize = 1 << 16;
/// No search starts in a table's last slots, so that none has to wrap round. A run that does reach
/// the end closes the table early.
const SPARE_SLOTS: usize = 128;
/// Tokens go into a table this many at a time.
const BATCH: usize = 16;

/// The two halves of a token's check, and its pack's distance from the table's first. All zeros if
/// empty.
///
/// It is an array so that a new table can come from the allocator as untouched pages of zeros.
type Slot = [u16; 3];

/// The numbers of packs.
type Found = SmallVec<[u64; 2]>;

/// Maps tokens to the packs that may have them.
#[derive(Default)]
pub struct Index {
    /// Oldest first.
    tables: VecDeque<Table>,
    /// The tokens that have yet to go into a table, each with its pack.
    batch: Vec<(Hash, u64)>,
    hasher: FixedState,
    /// How many tokens are about to be added at once, counting those that have been.
    expected: usize,
}

/// Invariant: it is at most three quarters full, so a search soon meets an empty slot.
struct Table {
    slots: Vec<Slot>,
    tokens: usize,
    base_pack: u64,
    last_pack: u64,
}

#[derive(Clone, Copy, PartialEq)]
struct Hash {
    /// Where its search starts, as a fraction of a table's length.
    position: u32,
    /// Never all zeros. A fresh token matches some other's about once in fifty million lookups.
    check: [u16; 2],
}

impl Index {
    /// The seed keeps clients from choosing tokens that crowd one part of a table.
    pub fn new(seed: u64) -> Index {
        Index { hasher: FixedState::with_seed(seed), ..Index::default() }
    }

    /// Sizes the next tables as if it had this many tokens already.
    pub fn expect(&mut self, tokens: usize) {
        self.expected = tokens;
    }

    /// Notes that the token is in that pack.
    pub fn insert(&mut self, id: TokenId, pack: u64) {
        let hash = self.hash(id);
        self.tables.back().inspect(|table| table.prefetch(hash));
        self.batch.push((hash, pack));
        if self.batch.len() < BATCH {
            return;
        }
        let mut batch = std::mem::take(&mut self.batch);
        if let Some(table) = self.tables.back() {
            batch.iter().for_each(|&(hash, _)| table.prefetch(hash));
        }
        for (hash, pack) in batch.drain(..) {
            if !self.tables.back_mut().is_some_and(|table| table.insert(hash, pack)) {
                let mut table = Table::new(self.next_table_tokens(), pack);
                assert!(table.insert(hash, pack), "a new table has room");
                self.tables.push_back(table);
            }
        }
        self.batch = batch;
    }

    /// Starts to fetch what [`Index::packs_of`] will read.
    pub fn prefetch(&self, id: TokenId) {
        let hash = self.hash(id);
        self.tables.iter().for_each(|table| table.prefetch(hash));
    }

    /// The packs that may have the token, in no order.
    pub fn packs_of(&self, id: TokenId) -> impl Iterator<Item = u64> {
        let hash = self.hash(id);
        let mut packs = Found::new();
        packs.extend(self.batch.iter().filter(|(other, _)| *other == hash).map(|&(_, pack)| pack));
        self.tables.iter().for_each(|table| table.find(hash, &mut packs));
        packs.into_iter()
    }

    /// Frees the tables that name only packs below this one.
    pub fn forget_below(&mut self, pack: u64) {
        self.tables.retain(|table| table.last_pack >= pack);
    }

    /// The memory that its tables take.
    pub fn bytes(&self) -> usize {
        self.tables.iter().map(|table| size_of_val(&table.slots[..])).sum()
    }

    /// A lookup visits every table, and on average half of the oldest and half of the newest are
    /// wasted. Tables of a fifth of the whole keep both costs low.
    fn next_table_tokens(&self) -> usize {
        let tokens = self.tables.iter().map(|table| table.tokens).sum::<usize>().max(self.expected);
        (tokens / 5).max((tokens / 2).clamp(MIN_TOKENS, SMALL_TOKENS))
    }

    fn hash(&self, id: TokenId) -> Hash {
        let hash = self.hasher.hash_one(id);
        Hash { position: (hash >> 32) as u32, check: [(hash >> 16) as u16, (hash as u16).max(1)] }
    }
}

impl Table {
    fn new(room_tokens: usize, pack: u64) -> Table {
        Table {
            slots: vec![[0; 3]; room_tokens / 3 * 4 + SPARE_SLOTS],
            tokens: 0,
            base_pack: pack,
            last_pack: pack,
        }
    }

    fn start(&self, hash: Hash) -> usize {
        ((u64::from(hash.position) * (self.slots.len() - SPARE_SLOTS) as u64) >> 32) as usize
    }

    /// Starts to fetch the two cache lines that nearly every search stays within.
    fn prefetch(&self, hash: Hash) {
        let start = self.start(hash);
        prefetch(&self.slots[start..=start + 64 / size_of::<Slot>()]);
    }

    /// False if it is full, or the pack is too far from its first.
    fn insert(&mut self, hash: Hash, pack: u64) -> bool {
        // A deposed leader may have been ahead of the log that replaced its own, so the distance
        // has a sign.
        let distance =
            pack.checked_signed_diff(self.base_pack).and_then(|it| i16::try_from(it).ok());
        let Some(distance) =
            distance.filter(|_| self.tokens < (self.slots.len() - SPARE_SLOTS) / 4 * 3)
        else {
            return false;
        };
        let start = self.start(hash);
        let Some(slot) = self.slots[start..].iter_mut().find(|slot| slot[1] == 0) else {
            return false;
        };
        *slot = [hash.check[0], hash.check[1], distance.cast_unsigned()];
        (self.tokens, self.last_pack) = (self.tokens + 1, self.last_pack.max(pack));
        true
    }

    fn find(&self, hash: Hash, packs: &mut Found) {
        for &[check @ .., distance] in
            self.slots[self.start(hash)..].iter().take_while(|slot| slot[1] != 0)
        {
            if check == hash.check {
                packs.push(self.base_pack.wrapping_add_signed(distance.cast_signed().into()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Key;

    use super::*;

    fn id(number: u64) -> TokenId {
        TokenId::of(&Key::user(&number.to_le_bytes()))
    }

    #[test]
    fn it_finds_every_kept_token_and_no_fresh_one_and_its_memory_levels_off() {
        const KEPT: u64 = 600_000;
        let (mut index, pack_of) = (Index::new(1), |number| number / 400);
        for number in 0..4 * KEPT {
            assert_eq!(index.packs_of(id(number)).next(), None, "a fresh token would cost a read");
            index.insert(id(number), pack_of(number));
            if number >= KEPT && number % 20_000 == 0 {
                index.forget_below(pack_of(number - KEPT));
                assert!(index.bytes() < 12 * KEPT as usize && index.tables.len() < 32);
            }
        }
        assert!(
            (3 * KEPT..4 * KEPT).all(|number| index.packs_of(id(number)).eq([pack_of(number)]))
        );
        index.forget_below(u64::MAX);
        assert_eq!(index.bytes(), 0);
    }

    #[test]
    fn packs_may_go_back_or_leap_ahead() {
        let (mut index, packs) = (Index::new(1), [70_000, 69_990, 0, 40_000, 1 << 40]);
        packs.iter().for_each(|&pack| index.insert(id(pack), pack));
        (1..BATCH as u64).for_each(|number| index.insert(id(number), 1 << 40));
        assert!(packs.iter().all(|&pack| index.packs_of(id(pack)).eq([pack])));
    }
}
