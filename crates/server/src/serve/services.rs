//! Gives the [services](onetrip_services) this node's replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use onetrip_commands::Executor;
use onetrip_commands::awaited::Awaited;
use onetrip_driver::Client;
use onetrip_protocol::ids::{Index, NodeId, ShardId};
use onetrip_services::{Checkpoint, Host, ReadJob, Services};
use onetrip_transport::BoxFuture;

use crate::node::Server;
use crate::shards::Pool;

/// Enough to keep a disk busy with cold reads.
const MAX_READER_THREADS: usize = 8;
const MAX_WAITING_READS: usize = 16_384;
/// Writes go first when the cores are busy.
const NICER_BY: i32 = 2;

pub fn start(server: &Arc<Server>, client: Client) -> Arc<Services> {
    let readers = Pool::new("stale-reads", MAX_READER_THREADS);
    let services =
        Services::start(&server.endpoint, client, ServerHost { server: server.clone(), readers });
    server.shards.set_services(services.clone());
    services
}

struct ServerHost {
    server: Arc<Server>,
    readers: Pool<Reader>,
}

struct Reader(Executor);

impl Default for Reader {
    fn default() -> Reader {
        onetrip_pacing::lower_priority(NICER_BY);
        Reader(Executor::default())
    }
}

impl Host for ServerHost {
    fn awaited(&self) -> &Awaited {
        self.server.shards.awaited()
    }

    fn nodes_up(&self) -> Vec<NodeId> {
        self.server.node_state().up.clone()
    }

    fn relays_to(&self, peer: NodeId) -> Vec<NodeId> {
        self.server.node_state().relays_between(self.server.id, peer)
    }

    fn has_lease(&self) -> bool {
        self.server.in_force.lease.holds_at(onetrip_driver::Uptime::now())
    }

    fn leaders(&self) -> BTreeMap<ShardId, NodeId> {
        let replicas = self.server.shards.statuses().into_iter();
        replicas.filter_map(|it| Some((it.shard, it.status.leader?.node()))).collect()
    }

    fn checkpoint(&self, shard: ShardId, after: Index) -> BoxFuture<Option<Checkpoint>> {
        let checkpoint = self.server.shards.checkpoint(shard, after);
        Box::pin(async { checkpoint.await.ok() })
    }

    fn read(&self, job: ReadJob) {
        if self.readers.waiting() < MAX_WAITING_READS {
            self.readers.run(|Reader(executor)| job(executor));
        }
    }
}
