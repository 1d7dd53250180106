//! How the end of a command reaches whoever is waiting for it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use crate::shards::Shards;
use crate::{Completion, Error};

/// How a command ended: with its encoded reply, or with the reason why there is none.
pub type Outcome = Result<Completion, Error>;

/// Takes the outcomes of many commands, so that a busy caller needs no future for each.
pub trait Recipient: Send + Sync {
    /// Called once for each command, on any thread and perhaps before its submission has returned.
    /// It must not block. It may submit more commands: the client holds no lock meanwhile.
    fn complete(&self, ticket: u64, outcome: Outcome);
}

/// A command that is already on its way. Dropping this does not call it back.
#[must_use = "the command runs anyway, but its outcome is lost"]
pub struct Pending {
    slot: Arc<Slot>,
    /// Keeps the client running until the command has ended, if nothing else does.
    _shards: Arc<Shards>,
}

#[derive(Default)]
struct Slot(Mutex<(Option<Outcome>, Option<Waker>)>);

impl Pending {
    pub(crate) fn new(shards: &Arc<Shards>) -> (Pending, Arc<dyn Recipient>) {
        let slot = Arc::new(Slot::default());
        (Pending { slot: slot.clone(), _shards: shards.clone() }, slot)
    }
}

impl Recipient for Slot {
    fn complete(&self, _ticket: u64, outcome: Outcome) {
        let (_, waker) = std::mem::replace(&mut *self.0.lock(), (Some(outcome), None));
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Future for Pending {
    type Output = Outcome;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Outcome> {
        let (outcome, waker) = &mut *self.slot.0.lock();
        *waker = Some(cx.waker().clone());
        outcome.take().map_or(Poll::Pending, Poll::Ready)
    }
}
