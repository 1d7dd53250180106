//! Keeps a recent checkpoint of each of this node's replicas, while some gateway wants them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::log_end;
use onetrip_protocol::ids::{Index, ShardId, Term};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::view::View;
use crate::line::Line;
use crate::message::{Answer, Message, StaleRead};
use crate::node::Node;

/// No leader is asked, and no checkpoint is made, more often than this.
pub const LEAST_GAP: Duration = Duration::from_millis(50);
/// A checkpoint holds on to disk space, so it goes when nobody has asked for this long.
const UNUSED_AFTER: Duration = Duration::from_secs(5);
/// A replica that lags by more is not waited for.
const LONGEST_LAG: Duration = Duration::from_secs(3);
/// The threads that read can make replies much faster than connections take them. Once this much is
/// waiting, reads are left to the leaders, which pace large replies.
const MAX_REPLIES_BYTES: usize = 32 << 20;

/// Who has sent a `Refresh`, and the time in it.
type Askers = Vec<(Arc<Line>, u64)>;

pub struct Checkpoints {
    node: Arc<Node>,
    shards: Vec<Shard>,
    askers: Mutex<Askers>,
    is_asked: Notify,
    room_bytes: Arc<Semaphore>,
}

/// A reply that takes up room until it is dropped.
struct Counted {
    reply: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

fn counted(reply: Bytes, room_bytes: Arc<Semaphore>) -> Option<Bytes> {
    let _room = room_bytes.try_acquire_many_owned(reply.len().try_into().ok()?).ok()?;
    Some(Bytes::from_owner(Counted { reply, _room }))
}

#[derive(Default)]
struct Shard {
    view: Mutex<Option<Arc<View>>>,
    /// When the replica was last asked for a checkpoint. It is held while one is made.
    asked: tokio::sync::Mutex<Option<Instant>>,
}

impl Checkpoints {
    pub fn new(node: Arc<Node>) -> Checkpoints {
        let shards = (0..node.client.map().shards()).map(|_| Shard::default()).collect();
        let room_bytes = Arc::new(Semaphore::new(MAX_REPLIES_BYTES));
        Checkpoints { node, shards, askers: Mutex::default(), is_asked: Notify::new(), room_bytes }
    }

    pub fn handle_refresh(&self, line: &Arc<Line>, asked_us: u64) {
        self.askers.lock().push((line.clone(), asked_us));
        self.is_asked.notify_one();
    }

    pub fn handle_read(self: &Arc<Self>, line: &Arc<Line>, number: u64, read: StaleRead) {
        let (checkpoints, line) = (self.clone(), line.clone());
        tokio::spawn(async move {
            // A full line would close, and take other connections' subscriptions with it.
            let reply = checkpoints.read(read).await.filter(|_| !line.is_congested());
            let answer = reply.map_or(Answer::Elsewhere(None), Answer::Served);
            line.send(&Message::Answer(number, answer));
        });
    }

    pub async fn read(&self, read: StaleRead) -> Option<Bytes> {
        let (view, date_ms) = (self.view(read.shard)?, self.node.client.date_ms());
        self.reply_by(move |executor| view.read(&read, date_ms, executor)).await
    }

    /// Runs the job on a thread that reads. `None` also if there is no room for its reply.
    pub async fn reply_by(
        &self,
        job: impl FnOnce(&mut onetrip_commands::Executor) -> Option<Bytes> + Send + 'static,
    ) -> Option<Bytes> {
        let room_bytes = self.room_bytes.clone();
        self.on_reader(move |executor| counted(job(executor)?, room_bytes)).await?
    }

    /// `None` if the threads that read have too much to do.
    async fn on_reader<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut onetrip_commands::Executor) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = oneshot::channel();
        self.node.host.read(Box::new(move |executor| {
            if !sender.is_closed() {
                _ = sender.send(job(executor));
            }
        }));
        result.await.ok()
    }

    fn view(&self, shard: ShardId) -> Option<Arc<View>> {
        self.shards[usize::from(shard)].view.lock().clone()
    }

    pub async fn keep_current(self: Arc<Self>) {
        loop {
            let is_used = timeout(UNUSED_AFTER, self.is_asked.notified()).await.is_ok();
            let askers = Arc::new(std::mem::take(&mut *self.askers.lock()));
            let map = self.node.client.map();
            for (number, shard) in (0..).zip(&self.shards) {
                if !is_used || !map.owners(number).contains(&self.node.identity.node) {
                    *shard.view.lock() = None;
                } else if !askers.is_empty() {
                    let refresh = self.clone().refresh(number, askers.clone());
                    tokio::spawn(timeout(LONGEST_LAG, refresh));
                }
            }
            sleep(LEAST_GAP).await;
        }
    }

    /// The question to the leader is an ordinary read, which begins after all the `askers` asked.
    /// So its answer is behind every write that was complete by then.
    async fn refresh(self: Arc<Self>, shard: ShardId, askers: Arc<Askers>) -> Option<()> {
        let question = log_end::command(shard, self.shards.len() as u16);
        let end = log_end::from_reply(&self.node.client.submit(question).await.ok()?.reply)?;
        let index = self.catch_up(shard, end).await?;
        for &(ref line, asked_us) in askers.iter() {
            line.send(&Message::Fresh { asked_us, shard, index });
        }
        Some(())
    }

    /// Gives the index of a checkpoint that has that entry. `None` if the term ends first, since
    /// the next leader may log the same writes in later places.
    async fn catch_up(self: &Arc<Self>, shard: ShardId, entry: (Term, Index)) -> Option<Index> {
        loop {
            if let Some(view) = self.view(shard).filter(|view| view.entry >= entry) {
                return (view.entry.0 == entry.0).then_some(view.entry.1);
            }
            let mut asked = self.shards[usize::from(shard)].asked.lock().await;
            let last = self.view(shard);
            if last.as_ref().is_some_and(|view| view.entry >= entry) {
                continue;
            }
            sleep(asked.map_or(Duration::ZERO, |it| LEAST_GAP.saturating_sub(it.elapsed()))).await;
            *asked = Some(Instant::now());
            let after = last.as_ref().map_or(0, |view| view.entry.1);
            let Some(checkpoint) = self.node.host.checkpoint(shard, after).await else { continue };
            if checkpoint.entry.0 > entry.0 {
                return None;
            }
            if is_past_replay(checkpoint.entry, entry, last.as_ref().map(|view| view.entry.0)) {
                let view = self.on_reader(move |_| View::new(checkpoint, last.as_deref())).await?;
                *self.shards[usize::from(shard)].view.lock() = Some(Arc::new(view));
            }
        }
    }
}

/// A new leader replays complete writes in another order than they had, so an entry from before its
/// barrier may show keys as they never were together. The `log_end` that it tells is past that.
fn is_past_replay(entry: (Term, Index), log_end: (Term, Index), last_term: Option<Term>) -> bool {
    last_term == Some(entry.0) || entry.0 == log_end.0 && entry.1 >= log_end.1
}

#[test]
fn a_terms_first_checkpoint_has_all_that_its_leader_replayed() {
    let entries = [(1, 10), (2, 11), (3, 19), (3, 20), (4, 21)];
    let usable = entries.map(|entry| is_past_replay(entry, (3, 20), Some(1)));
    assert_eq!(usable, [true, false, false, true, false]);
}

#[test]
fn a_reply_takes_room_until_its_last_part_is_dropped() {
    let room = Arc::new(Semaphore::new(6));
    let part = counted("gold".into(), room.clone()).unwrap().slice(1..);
    assert_eq!(counted("gems".into(), room.clone()), None);
    drop(part);
    assert_eq!(counted("gems".into(), room).unwrap(), "gems");
}
