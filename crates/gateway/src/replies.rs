//! Keeps a connection's replies in the order of its commands, which complete in any order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::Bytes;
use onetrip_client::Pending;
use onetrip_client::{Outcome, Recipient};
use onetrip_commands::Reply;
use onetrip_commands::ScanPage;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::resp::Version;
use crate::scripts::Sha;

/// What to do with a reply when its turn comes.
pub enum Purpose {
    Answer,
    /// The bulk string is a part of an answer that is in the Redis protocol already.
    Encoded,
    /// One key of a WATCH, the `last` of which answers it. `round` tells if it has since been
    /// unwatched.
    Mark {
        key: Bytes,
        round: u64,
        last: bool,
    },
    /// A script has been stored, for a SCRIPT LOAD that `answers`, or for an EVAL's later EVALSHAs.
    Stored {
        sha: Sha,
        answers: bool,
    },
}

struct Slot {
    reply: Option<Reply>,
    purpose: Purpose,
    /// As of the command: a HELLO further down the pipeline must not change it.
    version: Version,
    /// The size of the command while it is under way, and then of its reply.
    bytes: usize,
}

pub struct Replies {
    slots: VecDeque<Slot>,
    first_ticket: u64,
    bytes: usize,
    /// A running mean of the replies' sizes. A short command can ask for a long reply, so each
    /// counts for at least this much while it is under way.
    usual_bytes: usize,
    inbox: Arc<Inbox>,
    /// Swapped with the inbox's list, so that neither is allocated again.
    arrived: Outcomes,
}

/// Each with its ticket.
type Outcomes = Vec<(u64, Outcome)>;

/// Where the client leaves outcomes, from any thread.
struct Inbox {
    /// `None` once the connection has ended. Its commands still run, and keep the inbox alive, but
    /// no budget would count their replies.
    state: Mutex<Option<(Outcomes, Option<Waker>)>>,
    thread: IoThread,
}

impl Recipient for Inbox {
    fn complete(&self, ticket: u64, outcome: Outcome) {
        let waker = {
            let Some((outcomes, waker)) = &mut *self.state.lock() else { return };
            outcomes.push((ticket, outcome));
            waker.take()
        };
        if let Some(waker) = waker {
            self.thread.wake(waker);
        }
    }
}

impl Replies {
    pub fn new(thread: IoThread) -> Replies {
        let inbox = Arc::new(Inbox { state: Mutex::new(Some(Default::default())), thread });
        Replies {
            slots: VecDeque::new(),
            first_ticket: 0,
            bytes: 0,
            usual_bytes: 0,
            inbox,
            arrived: Vec::new(),
        }
    }

    pub fn push(&mut self, reply: Reply, version: Version) {
        self.push_slot(Slot {
            bytes: reply.size(),
            reply: Some(reply),
            purpose: Purpose::Answer,
            version,
        });
    }

    pub fn push_encoded(&mut self, part: Bytes, version: Version) {
        self.push_slot(Slot {
            bytes: part.len(),
            reply: Some(Reply::Bulk(part)),
            purpose: Purpose::Encoded,
            version,
        });
    }

    /// Holds a place for the outcome that will be given to this recipient with this ticket.
    pub fn expect(
        &mut self,
        purpose: Purpose,
        version: Version,
        bytes: usize,
    ) -> (Arc<dyn Recipient>, u64) {
        self.push_slot(Slot { reply: None, purpose, version, bytes: bytes.max(self.usual_bytes) });
        (self.inbox.clone(), self.first_ticket + self.slots.len() as u64 - 1)
    }

    fn push_slot(&mut self, slot: Slot) {
        self.bytes += slot.bytes;
        self.slots.push_back(slot);
    }

    /// Puts the outcomes that have arrived in their places, and asks to be woken for more.
    pub fn collect(&mut self, cx: &Context) {
        if let Some((outcomes, waker)) = &mut *self.inbox.state.lock() {
            std::mem::swap(outcomes, &mut self.arrived);
            waker.get_or_insert_with(|| cx.waker().clone());
        }
        for (ticket, outcome) in self.arrived.drain(..) {
            let slot = &mut self.slots[(ticket - self.first_ticket) as usize];
            let bytes = outcome.as_ref().map_or(0, |completion| completion.reply.len());
            self.bytes = self.bytes - std::mem::replace(&mut slot.bytes, bytes) + bytes;
            self.usual_bytes = (7 * self.usual_bytes + bytes) / 8;
            slot.reply = Some(reply_of(outcome));
        }
    }

    /// The oldest reply, if it has come.
    pub fn pop(&mut self) -> Option<(Reply, Purpose, Version)> {
        let slot = self.slots.pop_front_if(|slot| slot.reply.is_some())?;
        self.first_ticket += 1;
        self.bytes -= slot.bytes;
        Some((slot.reply?, slot.purpose, slot.version))
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        *self.inbox.state.lock() = None;
    }
}

pub fn reply_of(outcome: Outcome) -> Reply {
    match outcome {
        Ok(completion) => Reply::decode(&completion.reply),
        Err(error) => Reply::error(error.to_string()),
    }
}

pub async fn page(asked: Pending) -> Result<ScanPage, Reply> {
    ScanPage::from_reply(reply_of(asked.await))
}
