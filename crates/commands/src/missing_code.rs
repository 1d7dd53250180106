//! A lone call under ONCE whose script or function is missing.
//!
//! That error spends no token, so that the application can supply the code and send the call again.
//! But an earlier send of the call may still be on its way, and must not run once the application
//! has been told that it has not. So the token keeps [`Refusals`] in place of a reply, and a send
//! that may have been under way with the refused one says who its [`Sender`] is.
//!
//! Outside a batch, only the time of its arrival tells such a send from the application's next. No
//! two nodes' clocks can be compared, so each refusal leaves a random *mark* in the token, and a
//! send runs only if its node had heard of the latest mark before the send arrived.

use serde::{Deserialize, Serialize};

use crate::keyspace::{Header, Value};
use crate::{Reply, shebang};

/// It takes the place of a fingerprint.
const MARK: &[u8; 8] = b"\0refused";
/// A token forgets the oldest batch beyond so many. Only those of the last timeout matter.
const MOST_BATCHES: usize = 256;
/// What release 0.6.0 added to the date of a refusal.
const MARGIN_MS: u64 = 500;

pub const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
/// The mark follows, so that a node which has missed it can hear of it.
const OVERTAKEN: &str =
    "TRYAGAIN another send under this ONCE token has just found no such code; that was refusal ";

/// What tells the sends that a refusal holds for from those that the application makes after it.
/// It needs version 0.7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// A hash of its batch's token. All the batch's sends get the same answer.
    Batch(u64),
    /// Release 0.6.0 went by this date in place of marks, and its witnesses may hold such sends.
    ArrivedAfter(u64),
    /// It is in no batch. Its node must hold a refusal back until all nodes should have its mark.
    Alone {
        /// The mark that its own refusal would leave. It is not zero.
        mark: u64,
        /// The token's last mark that its node had heard of when it arrived, or zero.
        heard: u64,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Refusals {
    batches: Vec<u64>,
    /// That of the last refusal outside a batch, or zero. Release 0.6.0 kept a date here.
    #[serde(rename = "until_ms")]
    mark: u64,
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

/// The mark of the refusal that has overtaken a send, if that is what the reply says.
pub fn overtaking_mark(reply: &Reply) -> Option<u64> {
    let Reply::Error(text) = reply else { return None };
    text.strip_prefix(OVERTAKEN)?.parse().ok()
}

impl Refusals {
    /// What the token keeps, if that is no reply.
    pub fn kept_in(token: &Header) -> Option<Refusals> {
        let Value::String(kept) = &token.value else { return None };
        postcard::from_bytes(kept.strip_prefix(MARK)?).ok()
    }

    /// The answer to a send that may not run, though its code is there.
    pub fn answer_to(&self, sender: Sender) -> Option<Reply> {
        let overtaken = || format!("{OVERTAKEN}{}", self.mark);
        match sender {
            Sender::Batch(batch) => self.batches.contains(&batch).then(|| self.error.clone()),
            Sender::ArrivedAfter(date_ms) => (date_ms < self.mark).then(overtaken),
            Sender::Alone { heard, .. } => (![0, heard].contains(&self.mark)).then(overtaken),
        }
        .map(Reply::error)
    }

    /// Adds the refusal of a send that was made at `now_ms`, and gives the two parts of the token's
    /// new value.
    pub fn add(mut self, sender: Sender, now_ms: u64, error: &str) -> (&'static [u8], Vec<u8>) {
        match sender {
            Sender::Batch(batch) if self.batches.contains(&batch) => {}
            Sender::Batch(batch) => self.batches.push(batch),
            Sender::ArrivedAfter(_) => self.mark = self.mark.max(now_ms + MARGIN_MS),
            Sender::Alone { mark, .. } => self.mark = mark,
        }
        self.batches.drain(..self.batches.len().saturating_sub(MOST_BATCHES));
        self.error = error.into();
        (MARK, postcard::to_stdvec(&self).expect("writing to memory cannot fail"))
    }
}
