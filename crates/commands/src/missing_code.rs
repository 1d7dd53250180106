//! A lone call under ONCE whose script or function is missing.
//!
//! That error spends no token, so that the application can supply the code and send the call again.
//! But an earlier send of the call may still be on its way, and must not run once the application
//! has been told that it has not. So the token keeps [`Refusals`] in place of a reply, and a send
//! that may have been under way with the refused one says who its [`Sender`] is.

use serde::{Deserialize, Serialize};

use crate::keyspace::{Slot, Value};
use crate::{Reply, shebang};

/// It takes the place of a fingerprint.
const MARK: &[u8; 8] = b"\0refused";
/// A token forgets the oldest batch beyond so many. Only those of the last timeout matter.
const MOST_BATCHES: usize = 256;
/// A send counts as earlier than a refusal unless it arrived this much later, which allows for the
/// difference between two nodes' dates.
pub const MARGIN_MS: u64 = 500;

pub const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
const OVERTAKEN: &str = "TRYAGAIN another send under this ONCE token has just found no such code";

/// What tells the sends that a refusal holds for from those that the application makes after it.
/// It needs version 0.6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// A hash of its batch's token. All the batch's sends get the same answer.
    Batch(u64),
    /// It is in no batch, and reached its node no earlier than this date. The node must hold the
    /// refusal back, until the application's next send is sure to count as later.
    ArrivedAfter(u64),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Refusals {
    batches: Vec<u64>,
    /// No send outside a batch runs if it may have arrived before this date.
    until_ms: u64,
    /// The last one's text.
    error: String,
}

impl Sender {
    pub fn of_batch(token: &[u8]) -> Sender {
        Sender::Batch(xxhash_rust::xxh3::xxh3_64(token))
    }
}

/// Whether the reply says that a call's code is missing, or may not be called so.
pub fn is_refusal(reply: &Reply) -> bool {
    reply.is_error()
        && [Reply::error(NO_SCRIPT), crate::functions::not_found(), shebang::write_flag_in_read()]
            .contains(reply)
}

impl Refusals {
    /// What the token keeps, if that is no reply.
    pub fn kept_by(token: &Slot) -> Option<Refusals> {
        let Value::String(kept) = &token.header.value else { return None };
        postcard::from_bytes(kept.strip_prefix(MARK)?).ok()
    }

    /// The answer to a send that may not run, though its code is there.
    pub fn answer_to(&self, sender: Sender) -> Option<Reply> {
        match sender {
            Sender::Batch(batch) => self.batches.contains(&batch).then_some(&*self.error),
            Sender::ArrivedAfter(date_ms) => (date_ms < self.until_ms).then_some(OVERTAKEN),
        }
        .map(Reply::error)
    }

    /// Adds the refusal of a send that was made at `now_ms`, and gives the two parts of the token's
    /// new value.
    pub fn add(mut self, sender: Sender, now_ms: u64, error: &str) -> (&'static [u8], Vec<u8>) {
        match sender {
            Sender::Batch(batch) if self.batches.contains(&batch) => {}
            Sender::Batch(batch) => self.batches.push(batch),
            Sender::ArrivedAfter(_) => self.until_ms = self.until_ms.max(now_ms + MARGIN_MS),
        }
        self.batches.drain(..self.batches.len().saturating_sub(MOST_BATCHES));
        self.error = error.into();
        (MARK, postcard::to_stdvec(&self).expect("writing to memory cannot fail"))
    }
}
