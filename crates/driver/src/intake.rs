//! Gathers the commands of one network thread's connections, and hands them over together.
//!
//! The first command wakes a task, which runs behind all the connections that have input. So they
//! share one reading of the clock, one lock of the dispatcher, and one wake-up of each worker.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Instant;

use onetrip_commands::Command;
use onetrip_protocol::dispatcher::{Submission, shard_of};
use onetrip_transport::IoThread;
use parking_lot::Mutex;

use crate::shards::Shards;
use crate::{Recipient, StreamId, Waiter};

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

    /// As [`Client::submit_to`](crate::Client::submit_to).
    pub fn submit(
        &self,
        StreamId(stream): StreamId,
        command: Command,
        sent: Instant,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) {
        let shard = shard_of(&command, stream, self.shards.count());
        let submission = self.shards.submission(shard, stream, command, sent, recipient, ticket);
        let (batch, task) = &mut *self.gathered.lock();
        batch.push(submission);
        task.take().into_iter().for_each(Waker::wake);
    }
}
