//! One region's node, whose workers take their input in the order that the server gives it.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Executor, late};
use onetrip_protocol::assignment::leading_region;
use onetrip_protocol::calendar::ClusterTime;
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::codec;
use onetrip_protocol::dispatcher::{Dispatcher, Submission};
use onetrip_protocol::ids::{NodeId, Now, Region, Regions, ReplicaId, ShardId};
use onetrip_protocol::message::{ToClient, ToReplica};
use onetrip_protocol::node::{ClusterMap, Member, MemberState};
use onetrip_protocol::replica::{Replica, Saved, Surroundings, Task};
use onetrip_protocol::settings::{ClientSettings, ReplicaSettings, TICK_US, entry_gap_us};
use onetrip_protocol::state::State;
use onetrip_protocol::worker::{Order, Worker};

use crate::host::{Host, Kind, Label, Memory, Messages, NoLog};

pub const REGIONS: usize = 5;
pub const ONCE_TTL_MS: u64 = 8_000;
const LEADING: Regions = Regions(0b11);
/// Those of `topologies/five-regions.toml`.
const RTT_MS: [[u32; REGIONS]; REGIONS] = [
    [0, 70, 90, 150, 115],
    [70, 0, 140, 100, 175],
    [90, 140, 0, 220, 200],
    [150, 100, 220, 0, 220],
    [115, 175, 200, 220, 0],
];
/// More than any message takes.
const HORIZON_MS: usize = 128;

pub fn time_at(ms: u64) -> ClusterTime {
    let now = Now { mono_us: ms * 1000, wall_ms: 1_800_000_000_000 + ms, slept_us: 0 };
    ClusterTime { now, is_date_known: true }
}

/// The messages under way, by the millisecond of their arrival and by node.
pub struct Links {
    arriving: Vec<[Messages; REGIONS]>,
    pub messages: u64,
    pub bytes: usize,
}

impl Links {
    pub fn new() -> Links {
        Links { arriving: vec![Default::default(); HORIZON_MS], messages: 0, bytes: 0 }
    }
}

#[derive(Default)]
struct Input {
    orders: Vec<(ShardId, Order<()>)>,
    messages: Messages,
    answers: Vec<(ShardId, ToClient)>,
    synced: Vec<(ShardId, u64)>,
    stored: Vec<(ShardId, u64)>,
}

pub struct Node {
    region: Region,
    dispatcher: Dispatcher<()>,
    workers: Vec<(Worker<()>, Input)>,
    host: Host,
    scratch: Vec<u8>,
}

impl Node {
    pub fn new(region: Region, shards: u16) -> Node {
        let (own, regions) = ((region.into(), region.into()), 0..REGIONS as Region);
        let voters = Vec::from_iter(regions.clone().map(|it| ReplicaId::new(it.into(), it, 1)));
        let owners = Vec::from_iter(0..REGIONS as NodeId);
        let owners_by_shard = Arc::from(vec![owners.clone(); shards.into()]);
        let mut surroundings = Surroundings { owners, owners_by_shard, ..Default::default() };
        for (from, to) in regions.clone().flat_map(|it| regions.clone().map(move |to| (it, to))) {
            let rtt_us = RTT_MS[usize::from(from)][usize::from(to)] * 1000;
            surroundings.geography.set_rtt_us(from, to, rtt_us);
        }
        let settings = ReplicaSettings {
            leader_regions: LEADING,
            entry_gap_us: entry_gap_us(shards.into()),
            apply_delay_us: 8_000_000,
            apply_batch_bytes: (64 << 20) / usize::from(shards),
            cache_bytes: 1 << 30,
            token_life_ms: late::kept_ms(ONCE_TTL_MS),
            ..ReplicaSettings::new(REGIONS)
        };
        let new_worker = |_| (Worker::new(Some(own), time_at(0)), Input::default());
        // A node of the lab has twelve on 32 cores.
        let count = (3 * usize::from(shards)).div_ceil(8).min(12);
        let mut workers = Vec::from_iter((0..count).map(new_worker));
        for shard in 0..shards {
            let state = Some(codec::encode(&State::initial(voters.clone())));
            let (id, saved) = (voters[usize::from(region)], Saved { state, ..Saved::default() });
            let (seed, now) = (id.0 ^ u64::from(shard) << 8, time_at(0).now);
            let replica =
                Replica::open(id, shard, settings.clone(), saved, Box::new(NoLog), seed, now);
            let mut replica = replica.expect("it is new");
            replica.trust();
            workers[usize::from(shard) % count].0.open(shard, replica, surroundings.clone());
        }

        let member = |region: Region| {
            let (id, name, address) = (region.into(), region.to_string(), String::new());
            Member { id, name, region, address, state: MemberState::Active }
        };
        let names = regions.clone().map(|it| it.to_string()).collect();
        let map =
            ClusterMap::initial(Default::default(), names, shards, regions.map(member).collect());
        let hint_slots = (1 << 23) / usize::from(shards.max(32));
        let settings =
            ClientSettings { once_ttl_ms: ONCE_TTL_MS, hint_slots, ..ClientSettings::default() };
        let (executor, stores) =
            (Executor::default(), (0..shards).map(|_| Memory::default()).collect());
        Node {
            region,
            dispatcher: Dispatcher::new(own.1, region, &map, settings),
            workers,
            scratch: Vec::new(),
            host: Host { client: own.1, executor, stores, ..Host::default() },
        }
    }

    /// The dispatcher's part of a round.
    pub fn dispatch(&mut self, time: ClusterTime, commands: Vec<Submission<()>>) {
        let (dispatcher, count) = (&mut self.dispatcher, self.workers.len());
        self.host.news.drain(..).for_each(|(shard, news)| dispatcher.handle(time, shard, news));
        commands.into_iter().for_each(|command| dispatcher.submit(time, command));
        if time.now.mono_us.is_multiple_of(TICK_US) {
            dispatcher.tick(time, |_, _| true);
        }
        self.host.done.extend(dispatcher.outbox().done.drain(..).map(|((), outcome)| outcome));
        for order in dispatcher.outbox().orders.drain(..) {
            self.workers[usize::from(order.0) % count].1.orders.push(order);
        }
    }

    pub fn receive(&mut self, links: &mut Links, now_ms: u64) {
        let arrived = &mut links.arriving[now_ms as usize % HORIZON_MS][usize::from(self.region)];
        let count = self.workers.len();
        for (label, bytes) in arrived.iter() {
            let input = &mut self.workers[usize::from(label.1) % count].1;
            input.messages.push(label, |out| out.extend_from_slice(bytes));
        }
        arrived.clear();
    }

    /// The workers' part of a round.
    pub fn work(&mut self, time: ClusterTime) {
        let host = &mut self.host;
        for (worker, input) in &mut self.workers {
            let of_kind = |kind| input.messages.iter().filter(move |(label, _)| label.0 == kind);
            worker.begin_round(time);
            worker.prefetch_for_orders(&input.orders);
            for (Label(_, shard, from), bytes) in of_kind(Kind::Answer) {
                input.answers.push((shard, ToClient::decode_short(bytes, from).expect("whole")));
            }
            worker.prefetch_for_answers(&input.answers);
            worker.handle_orders(host, input.orders.drain(..));
            input.answers.drain(..).for_each(|(shard, it)| worker.handle_answer(host, shard, it));
            for (shard, number) in input.synced.drain(..) {
                worker.step(host, shard, |replica, cx| replica.handle_synced(cx, number));
            }
            for (shard, index) in input.stored.drain(..) {
                worker.step(host, shard, |replica, cx| replica.handle_stored(cx, index));
            }
            for (Label(_, shard, _), bytes) in of_kind(Kind::Peer) {
                worker.handle_peer(host, shard, codec::decode(bytes).expect("whole"));
            }
            for (Label(_, shard, from), bytes) in of_kind(Kind::Request) {
                let request = ToReplica::decode_short(bytes, from.into(), &mut self.scratch);
                worker.queue_request(host, shard, from.into(), request.expect("whole"));
            }
            if time.now.mono_us.is_multiple_of(TICK_US) {
                worker.tick(host);
            }
            worker.end_round(host);
            input.messages.clear();
        }
    }

    /// Does what the workers have asked for, and returns the outcomes of commands.
    pub fn send(&mut self, links: &mut Links, now_ms: u64) -> Vec<Result<Completion, Failure>> {
        let (host, from, count) = (&mut self.host, usize::from(self.region), self.workers.len());
        for (Label(kind, shard, to), bytes) in host.sent.iter() {
            let (to, label) = (usize::from(to), Label(kind, shard, from as NodeId));
            let at_ms = now_ms as usize + 1 + RTT_MS[from][to] as usize / 2;
            links.arriving[at_ms % HORIZON_MS][to].push(label, |out| out.extend_from_slice(bytes));
            links.messages += u64::from(to != from);
            links.bytes += if to == from { 0 } else { bytes.len() };
        }
        host.sent.clear();
        host.records.clear();
        for (shard, task) in host.tasks.drain(..) {
            let input = &mut self.workers[usize::from(shard) % count].1;
            match task {
                Task::Save(save) => input.synced.push((shard, save.number)),
                Task::ApplyBatch(batch) => {
                    // Only a leader reads its store.
                    let is_read = leading_region(shard, LEADING) == Some(self.region);
                    let cells = &mut host.stores[usize::from(shard)].0;
                    for (cell, value) in batch.writes().take_while(|_| is_read) {
                        match value {
                            Some(value) => cells.insert(cell.into(), Bytes::copy_from_slice(value)),
                            None => cells.remove(cell),
                        };
                    }
                    input.stored.push((shard, batch.index));
                }
                _ => {}
            }
        }
        std::mem::take(&mut host.done)
    }
}
