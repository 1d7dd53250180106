//! SCAN and DBSIZE, one bounded step on one shard at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::program::kind;
use crate::{Command, Reply};

/// One step of a walk over a shard's keys. The walk is no snapshot: it meets every key that exists
/// throughout it exactly once, and others perhaps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scan {
    /// Empty at first, then the last page's `next`.
    pub from: Bytes,
    /// How many keys to look at. More than a step may take is cut down.
    pub limit: u32,
    /// SCAN's MATCH.
    pub pattern: Option<Bytes>,
    /// SCAN's TYPE.
    pub of_type: Option<Bytes>,
    /// Leaves the names out, for DBSIZE.
    pub count_only: bool,
    /// Keys due to expire by this time are left out.
    pub now_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    pub keys: Vec<Bytes>,
    pub count: u64,
    /// `None` at the shard's end.
    pub next: Option<Bytes>,
}

impl Scan {
    /// It has no keys: submit it to the shard that is to be walked.
    pub fn command(&self) -> Command {
        let program = postcard::to_extend(self, vec![kind::SCAN]).expect("writing to memory cannot fail");
        Command { keys: Vec::new(), read_only: true, program: program.into() }
    }
}

impl ScanPage {
    /// Any other reply is given back.
    pub fn from_reply(reply: Reply) -> Result<ScanPage, Reply> {
        match &reply {
            Reply::Bulk(page) => postcard::from_bytes(page).map_err(|_| reply.clone()),
            _ => Err(reply),
        }
    }
}
