//! What a shard may have acknowledged, although its changes are not all in the log yet.

use serde::{Deserialize, Serialize};

use crate::flush::Flush;
use crate::program::kind;
use crate::transaction::{AttemptId, ledger};
use crate::{Cells, Command, Outcome, Reply};

/// One page of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pending {
    /// A flush has keys left to delete.
    pub is_flushing: bool,
    /// Transactions that may have keys left to write back.
    pub holders: Vec<AttemptId>,
    /// The next page, if there is one.
    pub next: Option<u8>,
}

impl Pending {
    /// Asks for a page. The first is 0. It has no keys, like a scan.
    pub fn command(page: u8) -> Command {
        Command { keys: Vec::new(), read_only: true, program: vec![kind::PENDING, page].into() }
    }

    pub fn from_reply(reply: &Reply) -> Option<Pending> {
        let Reply::Bulk(bytes) = reply else { return None };
        postcard::from_bytes(bytes).ok()
    }

    pub(crate) fn answer(page: u8, cells: &dyn Cells) -> Outcome {
        let (holders, next) = ledger::holders(page, cells);
        let pending = Pending { is_flushing: Flush::under_way(cells).is_some(), holders, next };
        let bytes = postcard::to_stdvec(&pending).expect("writing to memory cannot fail");
        Outcome::answer(&Reply::Bulk(bytes.into()))
    }
}
