//! Gathers the commands of one network thread's connections, and hands them over together.
//!
//! The first command wakes a task, which runs behind all the connections that have input. So they
//! share one reading of the clock, one lock of the dispatcher, and one wake-up of each worker.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use onetrip_commands::{Command, Key};
use onetrip_protocol::credits::Slack;
use onetrip_protocol::dispatcher::{Submission, shard_of};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::transaction::Link;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::shards::Shards;
use crate::{Need, Recipient, Sent, StreamId, Waiter};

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

    /// If not, every shard has room.
    pub fn is_short(&self) -> bool {
        self.shards.rooms.is_any_short()
    }

    /// The shard that has this key of a user's.
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        Key::user(key).shard(self.shards.count())
    }

    /// Whether a lease lets this region answer that shard's reads, so that they take no places.
    pub fn are_reads_free(&self, shard: ShardId) -> bool {
        self.shards.rooms.are_reads_free(shard)
    }

    /// Whether a command should be sent to that shard now. If not, it had better wait unread.
    pub fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool {
        self.shards.rooms.has_room(shard, stream, need)
    }

    /// Whether a connection whose commands are answered promptly may send one all the same.
    pub fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool {
        self.shards.rooms.has_extra_room(shard, stream)
    }

    /// The share of the repeats that the shard's leader has time for.
    pub fn slack(&self, shard: ShardId) -> Slack {
        self.shards.rooms.slack(shard)
    }

    /// Whether the shard is short of room only because its leader is new, or has been silent.
    pub fn is_settling(&self, shard: ShardId) -> bool {
        self.shards.rooms.is_settling(shard)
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
        let has_room = self.has_room(submission.token.place.shard, stream, Need::Write);
        let (batch, task) = &mut *self.gathered.lock();
        batch.push(Submission { link, ..submission });
        task.take().into_iter().for_each(Waker::wake);
        Some(has_room)
    }
}
