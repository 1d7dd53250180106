//! Lets a SCRIPT LOAD go ahead of its turn, so that a pipeline takes no round trip for each.
//!
//! It does no harm by being early. But other nodes know the script only once it is answered, so the
//! command behind it must wait for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use onetrip_driver::{Outcome, Recipient};

/// The loads that a command must wait for.
#[derive(Default)]
pub(super) struct Loads(Vec<Arc<Load>>);

struct Load {
    recipient: Arc<dyn Recipient>,
    is_answered: AtomicBool,
}

impl Recipient for Load {
    fn complete(&self, ticket: u64, outcome: Outcome) {
        self.is_answered.store(true, Ordering::Release);
        self.recipient.complete(ticket, outcome);
    }
}

impl Load {
    fn is_answered(&self) -> bool {
        self.is_answered.load(Ordering::Acquire)
    }
}

impl Loads {
    /// Adds one, and gives the recipient to send it with.
    pub fn add(&mut self, recipient: Arc<dyn Recipient>) -> Arc<dyn Recipient> {
        self.0.retain(|load| !load.is_answered());
        self.0.push_mut(Arc::new(Load { recipient, is_answered: false.into() })).clone()
    }

    pub fn are_answered(&self) -> bool {
        self.0.iter().all(|load| load.is_answered())
    }
}
