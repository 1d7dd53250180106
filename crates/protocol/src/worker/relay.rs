//! Carries a client's messages round a link to the leader that is down, by way of a follower.
//!
//! With several links down, no region may reach all the others, so no leader suits everybody. A
//! client whose question for the view goes unanswered therefore asks the followers to pass it on.
//! The first to bring the leader's answer back becomes its *relay*, until the leader is heard
//! directly again. The relay carries copies of what the two send each other as usual.
//!
//! This bears on no safety, since any message may be repeated or late. The witnesses are asked
//! directly, so a client still needs to reach a majority for its reads and for the fast path.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Host, Worker};
use crate::codec;
use crate::ids::{ClientId, NodeId, ReplicaId, ShardId};
use crate::message::{ClientBody, PeerBody, PeerMessage, Recipient, ToClient, ToReplica};
use crate::replica::Outbox;

/// Longer than a round trip between two regions. The followers are asked this often.
const UNANSWERED_US: u64 = 350_000;
/// Each end gives up a relay that has brought nothing for this long.
const SILENT_US: u64 = 4 * UNANSWERED_US;

/// A client's search for a way to the leader.
#[derive(Default)]
pub struct Detour {
    /// When to ask the followers. Set while a question for the view has had no direct answer.
    ask_at_us: Option<u64>,
    /// Each question to them chooses one way at most. A new way repeats every request, and the
    /// copies of the answers must not choose yet another.
    may_choose: bool,
    way: Option<Way>,
}

#[derive(Clone, Copy)]
struct Way {
    leader: NodeId,
    relay: NodeId,
    heard_us: u64,
}

impl Detour {
    /// Notes a message for `node`. Returns a copy for the relay, if one should carry it.
    #[inline]
    pub fn copy(
        &mut self,
        now_us: u64,
        node: NodeId,
        message: &ToReplica,
    ) -> Option<(NodeId, ToReplica)> {
        if matches!(message, ToReplica::AskView) {
            self.ask_at_us.get_or_insert(now_us + UNANSWERED_US);
        }
        self.way.filter(|way| way.leader == node).map(|way| (way.relay, for_leader(message)))
    }

    /// The question for each follower, if it is due.
    pub fn take_question(&mut self, now_us: u64) -> Option<ToReplica> {
        self.ask_at_us.filter(|&at_us| at_us <= now_us)?;
        (self.ask_at_us, self.may_choose) = (Some(now_us + UNANSWERED_US), true);
        Some(for_leader(&ToReplica::AskView))
    }

    /// Takes the view of `leader`. True if that is a new way, which may lack all that was sent.
    fn hear(&mut self, now_us: u64, leader: NodeId, relay: NodeId) -> bool {
        match &mut self.way {
            Some(way) if way.leader == leader && now_us < way.heard_us + SILENT_US => {
                way.heard_us = if way.relay == relay { now_us } else { way.heard_us };
                false
            }
            _ if std::mem::take(&mut self.may_choose) => {
                self.way = Some(Way { leader, relay, heard_us: now_us });
                true
            }
            _ => false,
        }
    }
}

fn for_leader(message: &ToReplica) -> ToReplica {
    ToReplica::ForLeader { message: codec::encode(message) }
}

/// The relays by which a leader's clients reach it.
#[derive(Default)]
pub struct Relays {
    /// Each with the time until which it is used.
    by_client: BTreeMap<ClientId, (ReplicaId, u64)>,
    /// Whose question for the view is being answered, and by which follower it came.
    asker: Option<(ClientId, ReplicaId)>,
}

impl Relays {
    /// Adds the relays' copies of the answers in `out`.
    #[inline]
    pub fn copy_answers(&mut self, now_us: u64, out: &mut Outbox) {
        if self.by_client.is_empty() && self.asker.is_none() {
            return;
        }
        self.by_client.retain(|_, (_, until_us)| now_us < *until_us);
        out.to_clients.retain(|(client, message)| {
            out.to_peers.extend(self.copy(*client, message));
            // Or a link that is down in one direction would seem to have answered the question.
            self.asker.is_none_or(|(asker, _)| asker != *client)
        });
    }

    /// The copy of an answer for the client's relay, if it has one.
    pub fn copy(&self, client: ClientId, message: &ToClient) -> Option<PeerMessage> {
        let asked_by = self.asker.filter(|it| it.0 == client).map(|(_, relay)| relay);
        let relay = asked_by.or(self.by_client.get(&client).map(|it| it.0))?;
        let body = PeerBody::ForClient { client, message: codec::encode(message) };
        Some(PeerMessage { from: message.from, to: Recipient::Replica(relay), body })
    }
}

impl<T> Worker<T> {
    /// As the leader, takes a client's encoded message from the follower `relay`.
    pub(super) fn take_relayed_request(
        &mut self,
        host: &mut impl Host<T>,
        (shard, relay): (ShardId, ReplicaId),
        client: ClientId,
        message: &[u8],
    ) {
        self.run_requests(host);
        let until_us = self.time.now.mono_us + SILENT_US;
        let Ok(message) = codec::decode::<ToReplica<&[u8]>>(message) else { return };
        let Some(relays) = self.leaders_relays(shard) else { return };
        match message {
            // All followers bring this, also when we were only paused, so it begins no copies.
            ToReplica::AskView => {
                relays.asker = Some((client, relay));
                relays.by_client.entry(client).and_modify(|it| it.1 = until_us);
            }
            _ => _ = relays.by_client.insert(client, (relay, until_us)),
        }
        self.handle_request(host, shard, client, message);
        self.leaders_relays(shard).into_iter().for_each(|relays| relays.asker = None);
    }

    /// As a relay, passes on the leader's encoded answer.
    pub(super) fn relay_answer(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        client: ClientId,
        message: Bytes,
    ) {
        if let Some(replica) = self.replica(shard) {
            let body = ClientBody::FromLeader(message);
            host.send_answer(client, shard, ToClient { from: replica.id(), body });
        }
    }

    /// As a client, takes the leader's encoded answer from the node `relay`.
    pub(super) fn take_relayed_answer(
        &mut self,
        host: &mut impl Host<T>,
        (shard, relay): (ShardId, NodeId),
        message: &[u8],
    ) {
        let Ok(message) = codec::decode::<ToClient>(message) else { return };
        let (now_us, leader) = (self.time.now.mono_us, message.from.node());
        let is_new_way = matches!(message.body, ClientBody::View(_))
            && self.detour(shard).is_some_and(|it| it.hear(now_us, leader, relay));
        self.take_answer(host, shard, message);
        if is_new_way {
            self.handle_order(host, shard, super::Order::Reconnect(leader));
        }
    }
}
