//! Gathers the commands of one network thread's connections, and hands them over together.
//!
//! The first command wakes a task, which runs behind all the connections that have input. So they
//! share one reading of the clock, one lock of the dispatcher, and one wake-up of each worker.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use onetrip_commands::{Command, Key};
use onetrip_protocol::dispatcher::{Submission, shard_of};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::transaction::Link;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::shards::Shards;
use crate::{Need, Recipient, Rooms, Sent, StreamId, Waiter};

/// The way in for one thread's connections. A stream stays in order only if all its commands go
/// through the same intake.
pub struct Intake {
    shards: Arc<Shards>,
    /// With the task that hands them over, if it has yet to be woken. Only one thread locks this.
    gathered: Mutex<(Vec<Submission<Waiter>>, Option<Waker>)>,
}

impl Intake {
    pub(crate) fn start(shards: Arc<Shards>, thread: &IoThread) -> Arc<Intake> {
        let intake = Arc::new(Intake { shards, gathered: Mutex::default() });
        let (own, mut batch) = (intake.clone(), Vec::new());
        thread.spawn(poll_fn(move |cx| {
            let emptied = (std::mem::take(&mut batch), Some(cx.waker().clone()));
            (batch, _) = std::mem::replace(&mut *own.gathered.lock(), emptied);
            own.shards.submit(batch.drain(..));
            Poll::<()>::Pending
        }));
        intake
    }

    /// What says whether a command should be sent now.
    pub fn rooms(&self) -> &Rooms {
        &self.shards.rooms
    }

    /// The shard that has this key of a user's.
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        Key::user(key).shard(self.shards.count())
    }

    /// As [`Client::submit_to`](crate::Client::submit_to). It takes the command whatever the load,
    /// and says whether its first shard has room for another write. `None` if it was refused, since
    /// that shard's disks are full.
    ///
    /// A command with a `link` counts as a transaction. All of its chain must be sent on this
    /// intake's thread, with no break between them.
    pub fn send(
        &self,
        stream: StreamId,
        link: Option<Link>,
        command: Command,
        sent: Sent,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) -> Option<bool> {
        if let Err(refusal) = self.shards.check_room(&command) {
            recipient.complete(ticket, Err(refusal));
            return None;
        }
        let shard = shard_of(&command, stream.0, self.shards.count()).filter(|_| link.is_none());
        let submission = self.shards.submission(shard, stream, command, sent, (recipient, ticket));
        let has_room = self.rooms().has_room(submission.token.place.shard, stream, Need::Write);
        let (batch, task) = &mut *self.gathered.lock();
        batch.push(Submission { link, ..submission });
        task.take().into_iter().for_each(Waker::wake);
        Some(has_room)
    }
}
