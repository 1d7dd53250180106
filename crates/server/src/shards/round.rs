//! What the server lends a worker for one round: its replicas' cells, the links and the disk.

use std::sync::Arc;

use onetrip_commands::Executor;
use onetrip_driver::{Completion, Outcomes, Waiter};
use onetrip_protocol::calendar::ClusterTime;
use onetrip_protocol::client::Failure;
use onetrip_protocol::forwarding::{ToGateway, ToOwner};
use onetrip_protocol::ids::{ClientId, NodeId, ReplicaId, ShardId};
use onetrip_protocol::message::{PeerMessage, ToClient, ToReplica};
use onetrip_protocol::replica::{RecordStream, Replica, Site, Store, Task};
use onetrip_protocol::worker::{self, News};

use super::host::Host;
use super::hosted::HostedReplica;
use super::outgoing::Outgoing;

/// What all of a thread's workers share, so that their output is handed over together.
pub struct ThreadState {
    pub host: Arc<Host>,
    pub executor: Executor,
    outgoing: Outgoing,
    outcomes: Outcomes,
}

impl ThreadState {
    pub fn new(host: Arc<Host>, executor: Executor) -> ThreadState {
        let outgoing = Outgoing::new(host.endpoint.clone());
        ThreadState { host, executor, outgoing, outcomes: Outcomes::default() }
    }

    pub fn round<'a>(&'a mut self, replicas: &'a mut [Option<Box<HostedReplica>>]) -> Round<'a> {
        let ThreadState { host, executor, outgoing, outcomes } = self;
        Round { host, executor, replicas, outgoing, outcomes }
    }

    /// Call it while the sessions are locked, so that their news reaches the dispatcher in order.
    pub fn hand_over_outcomes(&mut self, time: ClusterTime) {
        self.host.client.get().inspect(|client| client.take_outcomes(time, &mut self.outcomes));
    }

    /// Call it while the workers are locked, so that each one's saves reach the log in order.
    pub fn dispatch(&mut self) {
        self.outgoing.dispatch(&self.host);
    }
}

pub struct Round<'a> {
    pub host: &'a Arc<Host>,
    pub executor: &'a mut Executor,
    /// By shard. It has exactly the replicas that the worker runs.
    pub replicas: &'a mut [Option<Box<HostedReplica>>],
    pub outgoing: &'a mut Outgoing,
    pub outcomes: &'a mut Outcomes,
}

impl Round<'_> {
    /// The id keeps a late answer from reaching the shard's next replica.
    pub fn with_id(&mut self, shard: ShardId, id: ReplicaId) -> Option<&mut HostedReplica> {
        self.replicas[usize::from(shard)].as_deref_mut().filter(|hosted| hosted.id == id)
    }
}

impl worker::Host<Waiter> for Round<'_> {
    fn lend<R>(&mut self, shard: ShardId, step: impl FnOnce(&dyn Store, &mut Executor) -> R) -> R {
        let hosted = self.replicas[usize::from(shard)].as_ref().expect("it runs");
        step(&hosted.cells, self.executor)
    }

    fn answer_for_lost(
        &self,
        shard: ShardId,
        replica: Option<&Replica>,
        message: &PeerMessage,
    ) -> Option<PeerMessage> {
        let noted = &|lost| self.host.note_file.log_end_of(shard, lost);
        let is_on_disk = || self.host.disk.replicas().iter().any(|it| it.0 == shard);
        let site = Site { noted, replica };
        site.answer_for_lost(message).filter(|_| replica.is_some() || !is_on_disk())
    }

    fn start(&mut self, shard: ShardId, task: Task) {
        let hosted = self.replicas[usize::from(shard)].as_mut().expect("it runs");
        hosted.start(task, self.host, self.outgoing);
    }

    fn save_records(&mut self, records: &mut RecordStream) {
        self.outgoing.save_records(records);
    }

    fn close(&mut self, shard: ShardId, _: Replica) {
        self.replicas[usize::from(shard)].take().expect("it ran").transfers.set_leading(None);
    }

    fn send_to_peer(&mut self, shard: ShardId, message: PeerMessage) {
        self.outgoing.send_to_peer(shard, &message);
    }

    fn send_request(&mut self, node: NodeId, shard: ShardId, message: ToReplica) {
        self.outgoing.send_request(node, shard, &message);
    }

    fn send_answer(&mut self, client: ClientId, shard: ShardId, message: ToClient) {
        self.outgoing.send_to_client(client, shard, &message);
    }

    fn send_to_owner(&mut self, node: NodeId, shard: ShardId, message: ToOwner) {
        self.outgoing.send_to_owner(node, shard, message);
    }

    fn send_to_gateway(&mut self, gateway: ClientId, shard: ShardId, message: ToGateway) {
        self.outgoing.send_to_gateway(gateway, shard, message);
    }

    fn finish(&mut self, _: ShardId, waiter: Waiter, result: Result<Completion, Failure>) {
        self.outcomes.done.push((waiter, result));
    }

    fn report(&mut self, shard: ShardId, news: News) {
        self.outcomes.news.push((shard, news));
    }
}
