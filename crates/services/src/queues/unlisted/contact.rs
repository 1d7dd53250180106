//! Whether a waiter would have heard of an element. Only then does silence mean nil.

use std::sync::Arc;

use onetrip_driver::Uptime;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use crate::line::{LATELY, Line};
use crate::queues::waiters::Call;

/// A place's contact with its key's leader, while it is in line there and has no offer.
pub(super) type SharedContact = Arc<Mutex<Option<Contact>>>;

/// What a pop knows of its places.
#[derive(Default)]
pub struct Unlisted {
    /// It has lost one after accepting an offer, so that element may still be there.
    pub has_failed_try: bool,
    pub(super) contacts: Vec<SharedContact>,
}

pub(super) struct Contact {
    pub shard: ShardId,
    pub line: Arc<Line>,
    pub joined: Uptime,
}

impl Contact {
    /// For a pop that found nothing after `tried`. A place that has been out of touch since then
    /// needs a while to be offered what has come meanwhile.
    fn is_up_to_date(&self, tried: Uptime) -> bool {
        let since = self.joined.max(self.line.steady_since());
        let heard = self.line.heard_until();
        !self.line.is_closed()
            && heard.elapsed() < LATELY
            && (since < tried + LATELY || heard >= since + LATELY)
    }
}

impl Call {
    /// Whether an element may have been there for it for over [`LATELY`]. Its first try was sent at
    /// `tried`.
    pub(super) fn may_have_missed_element(&self, tried: Uptime) -> bool {
        let is_up_to_date = |contact: &SharedContact| {
            contact.lock().as_ref().is_some_and(|it| {
                it.line.peer == self.waiters.leader_of(it.shard) && it.is_up_to_date(tried)
            })
        };
        let Unlisted { has_failed_try, contacts } = &self.unlisted;
        *has_failed_try || tried.elapsed() >= LATELY && !contacts.iter().all(is_up_to_date)
    }
}
