//! What the change feed asks of this node's replicas. [`crate::feed`] tells why.

use std::time::Duration;

use onetrip_protocol::ids::{Index, ShardId, Term};
use onetrip_protocol::lineage::Lineage;
use onetrip_storage::Holds;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::event::{Event, FeedQuery, RecentEntries};
use super::{FeedUse, Shards};
use crate::feed::Place;

/// Less than a poll waits for its answers.
const COMMIT_WITHIN: Duration = Duration::from_secs(1);

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Each question is sent at once. Its answer fails if this node has no replica of the shard that
/// has a state.
impl Shards {
    pub fn recent_entries(
        &self,
        shard: ShardId,
        after: Index,
        max_bytes: usize,
    ) -> oneshot::Receiver<RecentEntries> {
        self.ask(shard, |done| FeedQuery::RecentEntries { after, max_bytes, done })
    }

    /// See [`onetrip_protocol::replica::Replica::log_fence`].
    fn log_fence(&self, shard: ShardId) -> oneshot::Receiver<Option<(Term, Index)>> {
        self.ask(shard, FeedQuery::LogFence)
    }

    fn committed(&self, shard: ShardId) -> oneshot::Receiver<(Term, Index, Lineage)> {
        self.ask(shard, FeedQuery::Committed)
    }

    /// Logs a fence in each of `shards` that this node leads, and returns those that it sees
    /// committed.
    pub async fn log_fences(&self, shards: Vec<ShardId>) -> Vec<(ShardId, Place)> {
        let asked: Vec<_> =
            shards.into_iter().map(|shard| (shard, self.log_fence(shard))).collect();
        let (deadline, mut committed) = (Instant::now() + COMMIT_WITHIN, Vec::new());
        for (shard, logged) in asked {
            let Ok(Some((term, index))) = logged.await else { continue };
            while let Ok((committed_term, committed_index, lineage)) = self.committed(shard).await {
                let is_committed = committed_term == term && committed_index >= index;
                let history = lineage.at(index).filter(|_| is_committed);
                committed.extend(history.map(|history| (shard, Place { index, history })));
                if is_committed || committed_term > term || Instant::now() > deadline {
                    break;
                }
                sleep(LOOK_EVERY).await;
            }
        }
        committed
    }

    pub fn feed_use(&self) -> &FeedUse {
        &self.host.feed_use
    }

    /// Has this node keep its log for that long. Returns the shards of which it is a voter, or none
    /// if its disk has not confirmed that in time.
    pub async fn keep_log_for(&self, time: Duration) -> Vec<ShardId> {
        if timeout(COMMIT_WITHIN, self.feed_use().extend_durably(time)).await.is_err() {
            return Vec::new();
        }
        let voters = self.statuses().into_iter().filter(|replica| replica.status.is_voter);
        voters.map(|replica| replica.shard).collect()
    }

    /// Keeps the entries after these indexes, and passes them on with snapshots. It may block.
    pub fn hold_log(&self, holds: Holds) {
        self.host.history.set_holds(holds, &self.host.disk);
    }

    fn ask<T>(
        &self,
        shard: ShardId,
        query: impl FnOnce(oneshot::Sender<T>) -> FeedQuery,
    ) -> oneshot::Receiver<T> {
        let (done, answer) = oneshot::channel();
        self.host.inbox(shard).tell(Event::Feed { shard, query: query(done) });
        answer
    }
}
