//! How a caller's node finds its keys' leaders, and keeps their successors informed.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::awaited::LONGEST_WAIT_MS;
use onetrip_commands::blocking::Source;
use onetrip_protocol::ids::{NodeId, ShardId};
use rand::seq::IndexedRandom;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::waiting::JoinedAt;
use crate::message::{Answer, Message, Standby};
use crate::queues::waiters::{RETRY_AFTER, Waiters};

/// A node may be down for long, and every waiter tries it so often.
const STAND_BY_AGAIN_AFTER: Duration = Duration::from_millis(500);
const LONGEST_ABSENCE: Duration = Duration::from_millis(LONGEST_WAIT_MS);

impl Waiters {
    pub(super) fn shard_of(&self, source: &Source) -> ShardId {
        source.key.shard(self.node.client.map().shards())
    }

    pub(super) fn leader_of(&self, shard: ShardId) -> NodeId {
        *self.leaders[usize::from(shard)].borrow()
    }

    pub(super) fn by_shard(
        &self,
        sources: impl IntoIterator<Item = Source>,
    ) -> BTreeMap<ShardId, Vec<Source>> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for source in sources {
            by_shard.entry(self.shard_of(&source)).or_default().push(source);
        }
        by_shard
    }

    /// Ends once another than `node` is thought to lead the shard.
    pub(super) async fn wait_for_other_leader(&self, shard: ShardId, node: NodeId) {
        _ = self.leaders[usize::from(shard)].subscribe().wait_for(|&leader| leader != node).await;
    }

    /// `asked` has not answered as the shard's leader, and may have `named` another.
    pub(super) fn note_other_leader(&self, shard: ShardId, asked: NodeId, named: Option<NodeId>) {
        let map = self.node.client.map();
        let next = named.or_else(|| map.owners(shard).choose(&mut rand::rng()).copied());
        // Another waiter may have found the leader meanwhile.
        self.leaders[usize::from(shard)].send_if_modified(|known| {
            *known == asked && std::mem::replace(known, next.expect("a shard has owners")) != *known
        });
    }

    /// Keeps the standby at the shard's node in `region`, unless the pop waits there.
    pub(super) async fn stand_by(
        self: Arc<Self>,
        standby: Arc<Standby>,
        region: usize,
        joined_at: JoinedAt,
    ) {
        let shard = standby.shard;
        loop {
            let node = self.node.client.map().owners(shard)[region];
            if self.leader_of(shard) == node {
                // The shard may also move to another node of the leader's region.
                _ = timeout(STAND_BY_AGAIN_AFTER, self.wait_for_other_leader(shard, node)).await;
                continue;
            }
            let line = self.node.line_to(node);
            line.wait_for_room().await;
            let ask = || line.request(|number| Message::StandBy(number, (*standby).clone()));
            let mut asked = ask();
            loop {
                let Some(Answer::Leads) = asked.next().await else {
                    sleep(STAND_BY_AGAIN_AFTER).await;
                    break;
                };
                self.note_other_leader(shard, self.leader_of(shard), Some(node));
                _ = timeout(LONGEST_ABSENCE, self.move_in(&standby, node, &joined_at)).await;
                if self.leader_of(shard) == node {
                    break;
                }
                asked = ask();
            }
        }
    }

    /// Has whoever leads hold writes back for a pop that is about to leave its places for its keys'
    /// headers, which takes it a while. That lasts until the tasks are dropped.
    pub(super) async fn stand_by_everywhere(
        &self,
        sources: Vec<Source>,
        since: (u64, u64),
    ) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for (shard, sources) in self.by_shard(sources) {
            let standby = Standby { shard, sources, since };
            for &node in self.node.client.map().owners(shard) {
                let (line, standby) = (self.node.line_to(node), standby.clone());
                let (sender, sent) = oneshot::channel();
                tasks.spawn(async move {
                    line.wait_for_room().await;
                    let _asked = line.request(|number| Message::StandBy(number, standby));
                    _ = sender.send(());
                    pending().await
                });
                _ = sent.await;
            }
        }
        tasks
    }

    /// Ends once the pop has joined all those lines at `leader`.
    async fn move_in(&self, standby: &Standby, leader: NodeId, joined_at: &JoinedAt) {
        for source in &standby.sources {
            let joined_at = || joined_at.lock().get(source).copied();
            while joined_at() != Some(leader) {
                // A node that has fallen silent sends nobody away.
                let line = joined_at().map(|node| self.node.line_to(node));
                line.filter(|it| !it.is_responsive()).inspect(|it| it.close());
                sleep(RETRY_AFTER / 2).await;
            }
        }
    }

    /// Waits until the older waiters to whom these keys' elements are on offer have been served.
    pub(super) fn yield_to_older(
        self: &Arc<Self>,
        sources: Vec<Source>,
        since: (u64, u64),
        longest: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let mut questions = JoinSet::new();
        for (shard, sources) in self.by_shard(sources) {
            questions.spawn(self.clone().yield_at(shard, sources, since));
        }
        async move { _ = timeout(longest, questions.join_all()).await }
    }

    async fn yield_at(self: Arc<Self>, shard: ShardId, sources: Vec<Source>, since: (u64, u64)) {
        loop {
            let line = self.node.line_to(self.leader_of(shard));
            line.wait_for_room().await;
            let named = match line
                .request(|number| Message::Yield(number, sources.clone(), since))
                .next()
                .await
            {
                Some(Answer::Clear) => return,
                Some(Answer::Elsewhere(named)) => named,
                _ => None,
            };
            self.note_other_leader(shard, line.peer, named);
        }
    }
}
