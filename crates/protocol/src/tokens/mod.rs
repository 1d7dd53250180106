//! How a shard keeps ONCE tokens, at next to no cost for each.
//!
//! Every write may carry a fresh token, which must be remembered for minutes and is almost never
//! asked for.
//!
//! - **Keeping.** The leader logs a short record, and each replica appends it to the open *pack*. A
//!   pack is one cell, so the store is given one key for hundreds of tokens. Snapshots, digests and
//!   backups carry packs like any other cells.
//! - **Finding.** Each replica has an [`Index`] in memory that says which pack has a token, so a
//!   fresh token costs no read. Followers keep it too, so that any of them can lead at once.
//! - **Expiring.** Packs are grouped in *periods* of the shard's age. Once the youngest token of a
//!   period has lived its life, one operation drops the whole period.
//!
//! A token is *loose*, with a cell and a timer of its own, while a transaction holds it, if its
//! life is longer than the leader's setting, or if the index has used up its memory. [`Periods`]
//! counts loose tokens by a short hash, so that the cell is looked for only if it may exist.
//!
//! The leader decides all of this and logs what it decided, so nodes need not agree on any setting.

mod index;
mod packs;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use onetrip_commands::late;
use onetrip_commands::token::TokenId;
use serde::{Deserialize, Serialize};

pub use self::index::Index;
pub use self::packs::SavedTokens;
pub(crate) use self::packs::{Packs, Tokens};
use crate::inline_bytes::InlineBytes;

/// Loose tokens are counted in this many groups, which bounds what they add to the state.
const LOOSE_GROUPS: u16 = 4_096;

/// What the log says about tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TokenOp {
    /// Begins a period, or lengthens the life of the open one.
    OpenPeriod(OpenPeriod),
    /// Appends a record to the open pack.
    Keep {
        /// Which token.
        id: TokenId,
        /// What is kept with it, which ends with the first reply.
        header: InlineBytes,
    },
    /// Closes the open pack, which must have records, and opens the next.
    SealPack,
    /// Closes the open period, whose packs must all be sealed.
    EndPeriod {
        /// The age of the shard after which the period may be dropped.
        until_ms: u64,
    },
    /// Forgets the oldest period, and deletes its packs.
    DropPeriod,
    /// The entry's effects make a cell for a token that had none.
    AddLoose(TokenId),
    /// The entry's effects delete a token's cell.
    RemoveLoose(TokenId),
    /// The entry's effects drop loose tokens whose time is up.
    DropLoose {
        /// Their lives had all ended by this age of the shard.
        life_end_ms: u64,
    },
    /// Forgets every period and deletes its packs, which must all be sealed. Only a restore does
    /// that, and it keeps users out until no earlier send can run.
    DropAll,
}

/// The period that new tokens go into.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenPeriod {
    /// The shard's age when it began.
    pub began_ms: u64,
    /// The longest life of any token in it.
    pub life_ms: u64,
}

/// A period that takes no more tokens.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndedPeriod {
    /// The number of the pack after its last.
    pub end_pack: u64,
    /// The age by which the lives of all its tokens have ended.
    pub life_end_ms: u64,
    /// The age until which it is kept, which is a grace later.
    pub until_ms: u64,
}

/// The tokens' part of the replicated [`crate::state::State`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Periods {
    /// The number of the oldest pack that is kept.
    pub first_pack: u64,
    /// The number of the pack that takes new records. It has a cell only once it has a record.
    pub open_pack: u64,
    /// Oldest first.
    ended: VecDeque<EndedPeriod>,
    /// Invariant: present exactly if some record is in no ended period.
    pub open: Option<OpenPeriod>,
    /// How many loose tokens each group has, if any.
    loose: BTreeMap<u16, u64>,
    /// The life of every token that has been dropped had ended by this age. Sends that are stamped
    /// with it, or with less, are [late].
    pub dropped_ms: u64,
}

impl Periods {
    /// Applies an operation from the log. The leader logs only those that are possible.
    pub fn apply(&mut self, op: &TokenOp) {
        match *op {
            TokenOp::OpenPeriod(period) => self.open = Some(period),
            TokenOp::Keep { .. } => assert!(self.open.is_some(), "a token is kept in a period"),
            TokenOp::SealPack => self.open_pack += 1,
            TokenOp::EndPeriod { until_ms } => {
                let kept_ms = self.open.take().expect("a period is open").life_ms;
                let life_end_ms = late::life_end_ms(until_ms, kept_ms);
                self.ended.push_back(EndedPeriod {
                    end_pack: self.open_pack,
                    life_end_ms,
                    until_ms,
                });
            }
            TokenOp::DropPeriod => {
                let period = self.ended.pop_front().expect("a period has ended");
                self.first_pack = period.end_pack;
                self.dropped_ms = self.dropped_ms.max(period.life_end_ms);
            }
            TokenOp::DropAll => {
                (self.first_pack, self.open) = (self.open_pack, None);
                self.ended.clear();
            }
            TokenOp::DropLoose { life_end_ms } => {
                self.dropped_ms = self.dropped_ms.max(life_end_ms)
            }
            TokenOp::AddLoose(id) => *self.loose.entry(group(id)).or_default() += 1,
            TokenOp::RemoveLoose(id) => {
                match self.loose.get_mut(&group(id)).expect("it was counted") {
                    1 => _ = self.loose.remove(&group(id)),
                    count => *count -= 1,
                }
            }
        }
    }

    /// The oldest period that has ended, with its packs.
    pub fn oldest(&self) -> Option<(Range<u64>, EndedPeriod)> {
        self.ended.front().map(|&period| (self.first_pack..period.end_pack, period))
    }

    /// Whether no token is kept, in a pack or loose.
    pub fn is_empty(&self) -> bool {
        self.open.is_none() && self.ended.is_empty() && self.loose.is_empty()
    }

    /// False only if the token has no cell of its own.
    pub fn may_be_loose(&self, id: TokenId) -> bool {
        self.loose.contains_key(&group(id))
    }
}

fn group(id: TokenId) -> u16 {
    id.short_hash() % LOOSE_GROUPS
}
