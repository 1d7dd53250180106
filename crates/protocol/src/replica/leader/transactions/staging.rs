//! Trades in one round trip: the locks and the decision are replicated at the same time.
//!
//! 1. A shard's leader logs the lock, and at once *offers* the values to the home shard, with a
//!    receipt.
//! 2. The home's leader runs the requests, and logs a
//!    [staged](onetrip_commands::transaction::Receipt) decision.
//! 3. The client hears of each commit from the followers. With all of them, the transaction has
//!    committed.
//! 4. So does the home's leader, by a confirmation of each lock, and it has every shard write back,
//!    its own too.
//!
//! The price is that the home's keys are locked as well, and that neither lock is
//! [provisional](super::grants). So each side takes part only if its keys are idle. If the home
//! does not, it waits for the confirmations and [decides](super::decisions) as usual.

use onetrip_commands::Key;
use onetrip_commands::transaction::{Receipt, StepReply};

use crate::ids::Index;
use crate::replica::Core;
use crate::replica::leader::shard::{Output, Shard};

/// A staged decision's changes to its own shard are logged twice, so one with a longer reply is not
/// worth it.
pub const MAX_STAGED_BYTES: usize = 64 << 10;

/// Issues the receipts of this leader's offers.
#[derive(Default)]
pub struct Offers {
    /// The key of this term's record of receipts, once it has been needed.
    receipt_key: Option<Key>,
}

impl Offers {
    /// Turns the output of a lock, which will be logged in entry `index`, into that of an offer.
    pub fn offer(
        &mut self,
        core: &Core,
        shards: u16,
        index: Index,
        output: &mut Output,
    ) -> Receipt {
        let key = self
            .receipt_key
            .get_or_insert_with(|| Receipt::key_for(core.shard, shards, core.term()));
        let receipt = Receipt::issue(key.clone(), index, &mut output.effects);
        output.reply = StepReply::Offered(receipt.clone()).encode();
        receipt
    }
}

/// Whether the keys were not written just now. That is a leader's one sign that a key is much used.
///
/// A client that has waited for its WATCH or its write may be back just before that commits. So the
/// oldest quarter of the uncommitted entries do not count.
pub fn are_idle(core: &Core, shard: &Shard, keys: &[Key]) -> bool {
    let committed = core.committed.index;
    let uncommitted = shard.tail.open_index(core) - committed;
    shard.conflicts.are_unwritten_since(keys, committed + uncommitted.div_ceil(4))
}
