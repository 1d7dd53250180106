//! Gathers the commands of one network thread's connections, and hands them over together.
//!
//! The first command wakes a task, which runs behind all the connections that have input. So they
//! share one reading of the clock, one lock of the dispatcher, and one wake-up of each worker.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use onetrip_commands::{Command, Key};
use onetrip_protocol::dispatcher::{Submission, shard_of};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::transaction::Link;
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::admission::ShardSet;
use crate::shards::Shards;
use crate::{Crowd, Error, Need, Recipient, Sent, StreamId, Waiter};

/// How a connection is kept from overloading a shard.
#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// Its excess is refused.
    Free,
    /// It is a bulk load, which its gateway slows down. It is refused only in others' overloads.
    Slowed,
    /// It is a bulk load that would not repeat a command, so it is not refused even then.
    OnlySlowed,
}

/// The way in for one thread's connections. A stream stays in order only if all its commands go
/// through the same intake.
pub struct Intake {
    shards: Arc<Shards>,
    /// With the task that hands them over, if it has yet to be woken. Only one thread locks this.
    gathered: Mutex<(Vec<Submission<Waiter>>, Option<Waker>)>,
}

impl Intake {
    /// The refusal for want of capacity.
    pub const OVERLOADED: Error = Error::TryAgain("the shard is overloaded");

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
        let first = command.keys.first().map(|key| key.shard(self.shards.count()));
        self.submit((stream, Pace::OnlySlowed), link, command, sent, recipient, ticket)?;
        Some(first.is_none_or(|shard| self.has_room(shard, stream, Need::Write)))
    }

    /// If not, [`Intake::refuses`] need not be asked.
    pub fn may_refuse(&self) -> bool {
        self.shards.admission.may_refuse()
    }

    /// Whether [`Intake::submit`] would refuse a command with this first key and ONCE token. The
    /// caller then need not make the command.
    pub fn refuses(&self, stream: StreamId, key: &[u8], token: Option<&[u8]>) -> bool {
        let shard = Key::user(key).shard(self.shards.count());
        self.shards.admission.refuses(Some(shard), stream, token.unwrap_or(key))
    }

    /// Whether a command has lately run out of time in a shard that this one needs.
    pub fn has_timed_out_within(
        &self,
        span: Duration,
        stream: StreamId,
        command: &Command,
    ) -> bool {
        let shard = shard_of(command, stream.0, self.shards.count());
        let since_us = self.shards.clock.read().mono_us.saturating_sub(span.as_micros() as u64);
        let spanned = ShardSet::of(command, self.shards.count());
        self.shards.admission.timed_out_at_us(shard, spanned) > since_us
    }

    /// A transaction needs a place in its first shard too, or it would never give way to others.
    fn admits(&self, shard: Option<ShardId>, stream: StreamId, command: &Command) -> bool {
        let (admission, keys) = (&self.shards.admission, &command.keys);
        let Some(first) = keys.first().filter(|_| admission.may_refuse()) else { return true };
        let name = keys.last().filter(|key| key.is_token()).unwrap_or(first).name();
        let first_shard = shard.or_else(|| Some(first.shard(self.shards.count())));
        let is_refused = admission.refuses(first_shard, stream, name)
            || shard.is_none() && admission.refuses(None, stream, name);
        if !is_refused {
            admission.admit(shard, name);
        }
        !is_refused
    }

    /// As [`Client::submit_to`](crate::Client::submit_to), but it refuses the command if the
    /// cluster is short of capacity. If it takes the command, it returns the crowd in that shard.
    ///
    /// A command with a `link` counts as a transaction. All of its chain must be submitted on this
    /// intake's thread, with no break between them.
    pub fn submit(
        &self,
        (stream, pace): (StreamId, Pace),
        link: Option<Link>,
        command: Command,
        sent: Sent,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) -> Option<Crowd> {
        if let Err(refusal) = self.shards.check_room(&command) {
            recipient.complete(ticket, Err(refusal));
            return None;
        }
        let shard = shard_of(&command, stream.0, self.shards.count()).filter(|_| link.is_none());
        if pace != Pace::OnlySlowed && !self.admits(shard, stream, &command) {
            self.shards.note_refused(1);
            recipient.complete(ticket, Err(Intake::OVERLOADED));
            return None;
        }
        let (submission, crowd) =
            self.shards.submission(shard, (stream, pace), command, sent, (recipient, ticket));
        let (batch, task) = &mut *self.gathered.lock();
        batch.push(Submission { link, ..submission });
        task.take().into_iter().for_each(Waker::wake);
        Some(crowd)
    }
}
