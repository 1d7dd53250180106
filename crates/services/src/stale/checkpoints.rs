//! Keeps a recent checkpoint of each of this node's replicas, while some gateway wants them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::log_end;
use onetrip_protocol::ids::{Index, ShardId, Term};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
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

/// Who has sent a `Refresh`, and the time in it.
type Askers = Vec<(Arc<Line>, u64)>;

pub struct Checkpoints {
    node: Arc<Node>,
    shards: Vec<Shard>,
    askers: Mutex<Askers>,
    is_asked: Notify,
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
        Checkpoints { node, shards, askers: Mutex::default(), is_asked: Notify::new() }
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
        self.on_reader(move |executor| view.read(&read, date_ms, executor)).await?
    }

    /// `None` if the threads that read have too much to do.
    pub async fn on_reader<T: Send + 'static>(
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
            if let Some(checkpoint) = self.node.host.checkpoint(shard, after).await {
                let view = self.on_reader(move |_| View::new(checkpoint, last.as_deref())).await?;
                *self.shards[usize::from(shard)].view.lock() = Some(Arc::new(view));
            }
        }
    }
}
