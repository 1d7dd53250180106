//! What a client asks for, in the form that travels and is replayed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Key;

/// One atomic step: a Redis command, a MULTI block or a script, with clocks and seeds resolved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// Every key that it may read or write, hidden ones included: sorted, distinct, and all in one
    /// shard by the time the protocol sees it. Two commands conflict if they share one.
    pub keys: Vec<Key>,
    /// True if it can have no effects, so that it needs no log entry.
    pub read_only: bool,
    /// What to run. Opaque to the protocol, so witnesses never pay to parse it.
    pub program: Bytes,
}
