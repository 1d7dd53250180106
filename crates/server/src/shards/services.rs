//! What the [services](onetrip_services) ask of this node's replicas.

use std::sync::Arc;

use onetrip_commands::awaited::Awaited;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::replica::Replica;
use onetrip_services::{Checkpoint, Services};
use onetrip_storage::Frozen;
use tokio::sync::oneshot;

use super::Shards;
use super::event::{Event, FeedQuery};

impl Shards {
    pub fn set_services(&self, services: Arc<Services>) {
        assert!(self.host.services.set(services).is_ok(), "they start once");
    }

    pub fn awaited(&self) -> &Awaited {
        &self.host.awaited
    }

    pub fn services(&self) -> Option<&Arc<Services>> {
        self.host.services.get()
    }

    /// See [`onetrip_services::Host::checkpoint`].
    pub fn checkpoint(&self, shard: ShardId, after: Index) -> oneshot::Receiver<Checkpoint> {
        let (done, answer) = oneshot::channel();
        self.host
            .inbox(shard)
            .tell(Event::Feed { shard, query: FeedQuery::Checkpoint { after, done } });
        answer
    }
}

/// What to do with the cells, once they are frozen as of all that the replica has now committed.
pub fn checkpoint_of(
    replica: &Replica,
    after: Index,
    done: oneshot::Sender<Checkpoint>,
) -> impl FnOnce(Frozen) + Send + use<> {
    let (entry, entries) = (replica.committed(), replica.committed_data(after, usize::MAX));
    let entries = Some(entries).filter(|entries| after + entries.len() as u64 == entry.1);
    let expired_by_ms = replica.expired_by_ms();
    move |cells| _ = done.send(Checkpoint { entry, expired_by_ms, cells: Arc::new(cells), entries })
}
