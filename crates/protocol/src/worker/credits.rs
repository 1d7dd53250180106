//! A worker's two parts in [credits](crate::credits): it grants them for its replicas, and spends
//! them on its sessions' oldest requests.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::{Host, Worker};
use crate::credits::Ask;
use crate::ids::{ClientId, NodeId, ShardId};
use crate::message::{ClientBody, PeerBody, PeerMessage, ToClient, ToReplica};

/// Half the age at which a record is an orphan. Only a stall, or senders that need no credit, can
/// make a queue this long.
const LONG_QUEUE_US: u64 = 1_000_000;

impl<T> Worker<T> {
    /// See [`Grant::workers`](crate::credits::Grant::workers).
    pub fn set_workers(&mut self, workers: u16) {
        self.pool.workers = workers;
    }

    /// Says how long the requests that it is given from now on have waited in the host.
    pub fn set_requests_wait_us(&mut self, waited_us: u64) {
        self.requests_wait_us = (waited_us, self.time.now.mono_us);
    }

    /// Whether requests for its leaders wait for credit in their own nodes. Its queues are then
    /// short, however far behind it is.
    pub fn is_short_of_credit(&self) -> bool {
        self.pool.is_short(self.time.now.mono_us)
    }

    /// Whether it offers orphans whose own requests may still be in this worker's queue. Fetching
    /// them would only lengthen that, and a witness offers the real ones again.
    pub(super) fn offers_queued_orphans(&self, message: &PeerMessage) -> bool {
        let (waited_us, at_us) = self.requests_wait_us;
        matches!(message.body, PeerBody::Orphans { .. })
            && waited_us >= LONG_QUEUE_US
            && self.time.now.mono_us < at_us + waited_us
    }

    pub(super) fn grant(
        &mut self,
        host: &mut impl Host<T>,
        (shard, client): (ShardId, ClientId),
        ask: Ask,
    ) {
        let Some(from) = self.replica(shard).map(|replica| replica.id()) else { return };
        let (now_us, is_own) = (self.time.now.mono_us, self.own.is_some_and(|it| it.1 == client));
        let mut grant = self.pool.grant(now_us, client, ask, self.requests_wait_us.0);
        if is_own {
            grant.waited_us = now_us.saturating_sub(ask.mark.at_us);
        }
        let answer = ToClient { from, body: ClientBody::Credit(grant) };
        if let Some(copy) = self.leaders_relays(shard).and_then(|it| it.copy(client, &answer)) {
            host.send_to_peer(shard, copy);
        }
        match is_own {
            true => self.local.answers.push((shard, answer)),
            false => host.send_answer(client, shard, answer),
        }
    }

    /// Sends the requests that have been granted credit, and asks for more.
    pub(super) fn serve_lanes(&mut self, host: &mut impl Host<T>) {
        while let Some(node) = self.client_out.lanes.next_stirred() {
            self.send_oldest(host, node);
            let lane = self.client_out.lanes.to(node);
            let mut waiting_cost = 0;
            lane.waiting.retain(|&shard| {
                let client = self.clients.get_mut(shard).expect("sessions never end");
                let unsent = client.sessions.unsent().filter(|_| client.waits_for == Some(node));
                waiting_cost += unsent.map_or(0, |it| it.1);
                client.waits_for.take_if(|it| *it == node && unsent.is_none());
                unsent.is_some()
            });
            let (now_us, shard) = (self.time.now.mono_us, lane.next_shard());
            if let Some(ask) = self.client_out.lanes.ask(now_us, node, waiting_cost) {
                let message = (node, ToReplica::AskCredit(ask));
                self.step_sessions(host, shard, |_, _, out| out.to_nodes.push(message));
            }
        }
    }

    fn send_oldest(&mut self, host: &mut impl Host<T>, node: NodeId) {
        let oldest = |worker: &Self, shard| {
            let client = worker.clients.get(shard).filter(|it| it.waits_for == Some(node))?;
            Some(Reverse((client.sessions.unsent()?.0, shard)))
        };
        let lane = self.client_out.lanes.to(node);
        if !lane.may_go_on() || lane.waiting.is_empty() {
            return;
        }
        let waiting = lane.waiting.clone();
        let mut turns =
            BinaryHeap::from_iter(waiting.into_iter().filter_map(|it| oldest(self, it)));
        while self.client_out.lanes.to(node).may_go_on()
            && let Some(Reverse((began_us, shard))) = turns.pop()
        {
            let began_by_us = turns.peek().map_or(u64::MAX, |next| next.0.0.max(began_us));
            self.step_sessions(host, shard, |it, now, out| it.send_unsent(now, began_by_us, out));
            turns.extend(oldest(self, shard));
        }
    }
}
