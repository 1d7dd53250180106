//! Decisions that are made before their locks are committed, so that all shards replicate at the
//! same time.
//!
//! Such a decision is *staged*. It changes no key, but locks its own shard's too, and writes a
//! record with every change and a [`Receipt`] for each lock that was uncommitted. The transaction
//! has committed if and only if that record and all those locks are committed. No further entry
//! says so: whoever must know asks the locks' shards.

use serde::{Deserialize, Serialize};

use super::decide::Record;
use super::{Run, StepReply, Stop, encode};
use crate::key::{Space, tag_in_shard};
use crate::keyspace::{Header, Value, layout};
use crate::{Effects, Key};

/// Names the log entry that holds a lock.
///
/// Each shard keeps one small record for each term in which it gave receipts, with the last such
/// entry. A log that has an entry of a term has all that term's earlier ones. So the record tells
/// for ever whether a lock is in the log, though the lock was released long ago, and a lock that
/// was lost with its leader can never seem to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    key: Key,
    index: u64,
}

impl Receipt {
    /// The key of the record for that shard and term. It takes a search, so a leader keeps it.
    pub fn key_for(shard: u16, shards: u16, term: u64) -> Key {
        Key::hidden(Space::Decision, &tag_in_shard(shard, shards), &term.to_be_bytes())
    }

    /// Adds the receipt to the effects of a lock that will be logged in entry `index`.
    pub fn issue(key: Key, index: u64, effects: &mut Effects) -> Receipt {
        let header = Header {
            value: Value::String(encode(&Record::ReceiptsUpTo(index))),
            ..Header::default()
        };
        effects.push((layout::header_cell(&key), header.encode()));
        Receipt { key, index }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Whether the lock is in a log whose record for this key says `last_index`.
    pub(super) fn is_within(&self, key: &Key, last_index: u64) -> bool {
        self.key == *key && self.index <= last_index
    }
}

impl Run<'_> {
    pub(super) fn verify(&self, receipt: &Receipt) -> Result<StepReply, Stop> {
        let record = self.record(&receipt.key)?.1;
        Ok(StepReply::Verified(
            matches!(record, Some(Record::ReceiptsUpTo(last)) if receipt.index <= last),
        ))
    }
}
