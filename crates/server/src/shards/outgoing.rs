//! All that a thread's workers produce in a round, gathered into one batch for each destination.

use std::hash::Hash;
use std::mem;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use onetrip_pacing::Wait;
use onetrip_protocol::forwarding::{Forwarding, ToGateway, ToOwner};
use onetrip_protocol::ids::{ClientId, NodeId, ShardId};
use onetrip_protocol::memory::{Held, Part};
use onetrip_protocol::message::{Lane, PeerMessage, ToClient, ToReplica};
use onetrip_protocol::replica::RecordStream;
use onetrip_storage::ShardSave;
use onetrip_transport::{Batch, Endpoint, stripe};

use super::event::{Event, SyncedSave};
use super::host::{Host, Stop};
use super::warm::WarmJob;

/// A batch this large is sent at once, and not reused.
const FULL_BATCH_BYTES: usize = 128 << 10;
/// A client's answers wait for the end of the round only up to this.
const MOST_ANSWER_BYTES: usize = 1 << 20;
/// The memory of the batches that are kept for the next round. Each is reused for any destination,
/// so without a bound they would all grow to the size of the largest.
const KEPT_BYTES: usize = 2 << 20;

pub struct Outgoing {
    endpoint: Endpoint,
    to_peers: Batches<(NodeId, Lane, usize)>,
    to_clients: Batches<ClientId>,
    /// From this node's sessions.
    to_nodes: Batches<NodeId>,
    /// Whether the link to each node was congested when this round first used it.
    is_congested: HashMap<NodeId, bool>,
    to_all_clients: Batch,
    saves: Vec<ShardSave>,
    once_synced: Vec<SyncedSave>,
    records: RecordStream,
    removals: Vec<ShardId>,
    warms: Vec<WarmJob>,
}

impl Outgoing {
    pub fn new(endpoint: Endpoint) -> Outgoing {
        let (to_peers, to_clients, to_all_clients, saves, once_synced, removals, warms) =
            Default::default();
        Outgoing {
            endpoint,
            to_peers,
            to_clients,
            to_nodes: Batches::default(),
            is_congested: HashMap::default(),
            to_all_clients,
            saves,
            once_synced,
            records: RecordStream::default(),
            removals,
            warms,
        }
    }

    pub fn send_to_peer(&mut self, shard: ShardId, message: &PeerMessage) {
        let (node, lane) = (message.to.node(), message.body.lane());
        let batch = self.to_peers.of((node, lane, stripe(lane, shard)));
        batch.push(shard, message);
        // After a stall, one round may have whole tails to send. Only the link puts a bound on
        // that.
        if batch.as_bytes().len() >= FULL_BATCH_BYTES {
            self.endpoint.send(node, lane, &mem::take(batch));
        }
    }

    /// A congested link is spared the copies for witnesses. They are most of its bytes, and a write
    /// completes by the ordered path without them, whereas the answers and leaders' requests behind
    /// them have no other way.
    pub fn send_request(&mut self, node: NodeId, shard: ShardId, message: &ToReplica) {
        let look = || self.endpoint.is_congested(node);
        if !(message.is_only_for_witness() && *self.is_congested.entry(node).or_insert_with(look)) {
            let client = self.endpoint.client_id();
            self.send_to_node(node, |batch| batch.push_request(shard, client, message));
        }
    }

    pub fn send_to_owner(&mut self, node: NodeId, shard: ShardId, message: ToOwner) {
        self.send_to_node(node, |batch| {
            batch.push_forwarding(shard, &Forwarding::ToOwner(message))
        });
    }

    fn send_to_node(&mut self, node: NodeId, push: impl FnOnce(&mut Batch)) {
        let batch = self.to_nodes.of(node);
        push(batch);
        if batch.as_bytes().len() >= FULL_BATCH_BYTES {
            self.endpoint.send_to_node(node, &mem::take(batch));
        }
    }

    pub fn send_to_client(&mut self, client: ClientId, shard: ShardId, message: &ToClient) {
        self.answer(client, |batch| batch.push_answer(shard, message));
    }

    pub fn send_to_gateway(&mut self, gateway: ClientId, shard: ShardId, message: ToGateway) {
        self.answer(gateway, |batch| batch.push_forwarding(shard, &Forwarding::ToGateway(message)));
    }

    fn answer(&mut self, client: ClientId, push: impl FnOnce(&mut Batch)) {
        let batch = self.to_clients.of(client);
        push(batch);
        // Each of the worker's shards may make megabytes of long replies in one round.
        if batch.as_bytes().len() >= MOST_ANSWER_BYTES {
            let batch = mem::take(batch);
            self.send_announcements();
            self.endpoint.send_to_client(client, &batch);
        }
    }

    pub fn announce(&mut self, shard: ShardId, message: &ToClient) {
        self.to_all_clients.push_answer(shard, message);
    }

    /// Views go before the answers that name them.
    fn send_announcements(&mut self) {
        if !self.to_all_clients.is_empty() {
            self.endpoint.broadcast(&mem::take(&mut self.to_all_clients));
        }
    }

    pub fn save(&mut self, save: ShardSave, synced: SyncedSave) {
        self.saves.push(save);
        self.once_synced.push(synced);
    }

    pub fn save_records(&mut self, records: &mut RecordStream) {
        records.add_to(&mut self.records);
    }

    pub fn remove(&mut self, shard: ShardId) {
        self.removals.push(shard);
    }

    pub fn warm(&mut self, job: WarmJob) {
        self.warms.push(job);
    }

    pub fn save_count(&self) -> usize {
        self.saves.len()
    }

    /// Messages go first, since saving may have to wait for a slow disk.
    pub fn dispatch(&mut self, host: &Arc<Host>) {
        self.send_announcements();
        self.to_clients.send(|client, batch| self.endpoint.send_to_client(client, batch));
        self.to_nodes.send(|node, batch| self.endpoint.send_to_node(node, batch));
        self.is_congested.clear();
        self.to_peers.send(|(node, lane, _), batch| self.endpoint.send(node, lane, batch));
        self.hand_to_log(host);
        // After the replica's last save.
        for shard in self.removals.drain(..) {
            host.disk.remove(shard);
        }
        for job in self.warms.drain(..) {
            host.warmers.start(host.inbox(job.shard).clone(), job);
        }
    }

    /// The log's writer sends the witnesses' answers itself, so they wait for no round of ours.
    fn hand_to_log(&mut self, host: &Arc<Host>) {
        let (records, answers) = self.records.take().unzip();
        if self.saves.is_empty() && records.is_none() {
            return;
        }
        let (mut own_answers, own) = (answers.unwrap_or_default(), self.endpoint.client_id());
        let mut to_clients = HashMap::<_, Batch>::default();
        for answer in own_answers.extract_if(.., |it| it.first.session.client != own) {
            let batch = to_clients.entry(answer.first.session.client).or_default();
            batch.push_answer(answer.shard, &answer.message());
        }
        // A reverted leader must not log other entries than it did the first time.
        onetrip_transport::generation::check();
        let synced = mem::take(&mut self.once_synced);
        let changes_members = self.saves.iter().any(|it| it.save.last_change.is_some());
        let (disk, host, queued) = (&host.disk, host.clone(), Instant::now());
        // By the log's writer, so that no later save is reported first.
        disk.queue_save(mem::take(&mut self.saves), records, move || {
            Wait::Log.record(queued.elapsed());
            if changes_members && let Err(error) = host.note_file.save() {
                return (host.on_stop)(Stop::NoteIsStale(error.to_string()));
            }
            to_clients.iter().for_each(|(&to, batch)| _ = host.endpoint.send_to_client(to, batch));
            tell_workers(&host, &own_answers, |answer| answer.shard, Event::Accepted);
            tell_workers(&host, &synced, |save| save.shard, Event::Synced);
        });
    }
}

/// Each worker's items lie together, so it gets one event for them all.
fn tell_workers<T: Clone>(
    host: &Host,
    mut items: &[T],
    shard_of: impl Fn(&T) -> ShardId,
    event: impl Fn(Vec<T>) -> Event,
) {
    let worker_of = |item: &T| host.worker_of(shard_of(item));
    while let Some(worker) = items.first().map(worker_of) {
        let (run, rest) =
            items.split_at(items.iter().take_while(|it| worker_of(it) == worker).count());
        host.inboxes[worker].tell(event(run.to_vec()));
        items = rest;
    }
}

struct Batches<K> {
    open: HashMap<K, Batch>,
    spare: Vec<Batch>,
    spare_bytes: usize,
    held: Held,
}

impl<K> Default for Batches<K> {
    fn default() -> Batches<K> {
        let held = Held::new(Part::Links, 0);
        Batches { open: HashMap::default(), spare: Vec::new(), spare_bytes: 0, held }
    }
}

impl<K: Eq + Hash> Batches<K> {
    fn of(&mut self, to: K) -> &mut Batch {
        self.open.entry(to).or_insert_with(|| {
            let batch = self.spare.pop().unwrap_or_default();
            self.spare_bytes -= batch.capacity();
            batch
        })
    }

    /// A link may drop a batch. The protocol sends again what mattered.
    fn send(&mut self, mut send: impl FnMut(K, &Batch) -> bool) {
        for (to, mut batch) in self.open.drain() {
            send(to, &batch);
            if batch.as_bytes().len() < FULL_BATCH_BYTES && self.spare_bytes < KEPT_BYTES {
                batch.clear();
                self.spare_bytes += batch.capacity();
                self.spare.push(batch);
            }
        }
        self.held.set(self.spare_bytes);
    }
}
