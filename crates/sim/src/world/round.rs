//! What a simulated machine lends the real worker for one call.

use onetrip_commands::Executor;
use onetrip_protocol::client::{Completion, Failure, Path};
use onetrip_protocol::codec;
use onetrip_protocol::forwarding::{Forwarding, ToGateway, ToOwner};
use onetrip_protocol::ids::{ClientId, NodeId, ShardId};
use onetrip_protocol::message::{PeerMessage, ToClient, ToReplica};
use onetrip_protocol::replica::{
    Accepted, RecordStream, Replica, Run, Site, Store, StreamBatch, Task,
};
use onetrip_protocol::worker::{self, News};

use super::disk::Disk;
use super::env::{Cue, Env, Notice};
use super::message::{Host, Message};
use super::store::Reader;
use crate::coverage::Stat;

/// Names a caller's command.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub number: usize,
    pub is_write: bool,
}

impl Ticket {
    pub fn answer(self, env: &mut Env, result: Result<Completion, Failure>) {
        env.coverage.count(match (&result, self.is_write) {
            (Ok(Completion { path: Path::Fast, .. }), true) => Stat::FastWrites,
            (Ok(Completion { path: Path::Ordered, .. }), true) => Stat::OrderedWrites,
            (Ok(Completion { path: Path::Fast, .. }), false) => Stat::FastReads,
            (Ok(Completion { path: Path::Ordered, .. }), false) => Stat::OrderedReads,
            (Ok(Completion { path: Path::Local, .. }), _) => Stat::LocalReads,
            (Err(Failure::TryAgain(_)), _) => Stat::TryAgains,
            (Err(Failure::Unknown(_)), _) => Stat::Unknowns,
        });
        if let Some(fingerprint) = &mut env.fingerprint {
            fingerprint.note_answer(env.now_us, self.number, &result);
        }
        env.notices.push(Notice::Answered(self.number, result));
    }
}

/// Messages leave at once. The machine takes the tasks and the news after the call.
pub struct Round<'a, 'e> {
    env: &'a mut Env<'e>,
    here: Host,
    /// Only a node has one.
    disk: Option<&'a Disk>,
    /// Only a gateway has one.
    client: Option<ClientId>,
    pub tasks: Vec<(ShardId, Task)>,
    pub records: Option<(StreamBatch, Vec<Accepted>)>,
    pub news: Vec<(ShardId, News)>,
}

impl<'a, 'e> Round<'a, 'e> {
    pub fn of_node(env: &'a mut Env<'e>, node: NodeId, disk: &'a Disk) -> Self {
        let (here, disk) = (Host::Node(node), Some(disk));
        Round { env, here, disk, client: None, tasks: Vec::new(), records: None, news: Vec::new() }
    }

    pub fn of_gateway(env: &'a mut Env<'e>, client: ClientId) -> Self {
        let (here, client) = (Host::of_client(client), Some(client));
        Round { env, here, disk: None, client, tasks: Vec::new(), records: None, news: Vec::new() }
    }
}

impl worker::Host<Ticket> for Round<'_, '_> {
    fn lend<R>(&mut self, shard: ShardId, step: impl FnOnce(&dyn Store, &mut Executor) -> R) -> R {
        let disk = self.disk.expect("only a node has replicas");
        let (contents, Env { cache, weather, executor, .. }) =
            (disk.replicas[&shard].contents(), &mut *self.env);
        step(&Reader { contents, cache, miss_chance: weather.miss_chance }, executor)
    }

    fn answer_for_lost(
        &self,
        shard: ShardId,
        replica: Option<&Replica>,
        message: &PeerMessage,
    ) -> Option<PeerMessage> {
        let files = self.disk?;
        let noted = &|lost| files.members_note.log_end_of(shard, lost);
        let answer = Site { noted, replica }.answer_for_lost(message);
        answer.filter(|_| replica.is_some() || !files.replicas.contains_key(&shard))
    }

    fn start(&mut self, shard: ShardId, task: Task) {
        self.tasks.push((shard, task));
    }

    fn save_records(&mut self, records: &mut RecordStream) {
        assert!(self.records.is_none(), "a round has one batch");
        // By the way that a server's thread takes them.
        let mut joint = RecordStream::default();
        records.add_to(&mut joint);
        self.records = joint.take();
    }

    fn close(&mut self, _: ShardId, replica: Replica) {
        self.env.coverage.add_replica(&replica.status());
    }

    fn note_run(&mut self, shard: ShardId, run: Run) {
        self.env.replays.note_run(shard, run);
    }

    fn send_to_peer(&mut self, shard: ShardId, message: PeerMessage) {
        self.env.send(self.here, Host::Node(message.to.node()), Message::Peer(shard, message));
    }

    fn send_request(&mut self, node: NodeId, shard: ShardId, message: ToReplica) {
        let client = self.client.expect("only a gateway has sessions");
        let (mut short, mut scratch) = (Vec::new(), Vec::new());
        message.encode_short(client, &mut short);
        let arrived = ToReplica::decode_short(&short, client, &mut scratch);
        assert_eq!(arrived.map(|it| codec::encode(&it)), Some(codec::encode(&message)));
        self.env.send(self.here, Host::Node(node), Message::Request(shard, client, message));
    }

    fn send_answer(&mut self, client: ClientId, shard: ShardId, message: ToClient) {
        let mut short = Vec::new();
        message.encode_short(&mut short);
        let Host::Node(node) = self.here else { unreachable!("only a node has replicas") };
        let message = ToClient::decode_short(&short, node).expect("an answer reads back");
        self.env.replays.note_answer(shard, client, &message);
        let staged = self.env.coverage.total(Stat::Staged);
        self.env.coverage.count_answer(&message.body);
        if self.env.coverage.total(Stat::Staged) > staged {
            self.env.cue(Cue::Staged, node);
        }
        let message = Message::Answer(shard, Some(client), message);
        self.env.send(self.here, Host::of_client(client), message);
    }

    fn send_to_owner(&mut self, owner: NodeId, shard: ShardId, message: ToOwner) {
        let message = Message::Forwarding(shard, None, Forwarding::ToOwner(message));
        self.env.send(self.here, Host::Gateway(owner.into()), message);
    }

    fn send_to_gateway(&mut self, gateway: ClientId, shard: ShardId, message: ToGateway) {
        let message = Message::Forwarding(shard, Some(gateway), Forwarding::ToGateway(message));
        self.env.send(self.here, Host::of_client(gateway), message);
    }

    fn finish(&mut self, shard: ShardId, ticket: Ticket, result: Result<Completion, Failure>) {
        if ticket.is_write && matches!(result, Ok(Completion { path: Path::Fast, .. })) {
            self.env.cue(Cue::FastWrite, self.env.executed_by[usize::from(shard)]);
        }
        ticket.answer(self.env, result);
    }

    fn report(&mut self, shard: ShardId, news: News) {
        self.news.push((shard, news));
    }
}
