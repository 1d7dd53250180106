//! Sends messages to the leaders of shards, at once or when an entry is committed.

use std::collections::VecDeque;

use onetrip_commands::Command;
use onetrip_commands::transaction::AttemptId;

use crate::ids::{Index, LeaderEpoch, NodeId, Regions, ShardId};
use crate::message::{PeerBody, PeerMessage, Recipient};
use crate::replica::leader::parked::{Address, RemoteStep, Work};
use crate::replica::{Context, Core};
use crate::shard_message::{Serial, ShardBody, ShardMessage};

/// One leader's messages that have not left yet.
pub struct Mailbox {
    /// Each goes once the entry with that index is committed. They are in the order of their
    /// indexes.
    after_commit: VecDeque<(Index, Address, ShardBody)>,
    to_self: VecDeque<ShardBody>,
    last_serial: Serial,
}

impl Address {
    /// Whoever leads `shard`.
    pub(super) fn of(shard: ShardId) -> Address {
        Address { shard, node: None }
    }

    /// Whoever leads the attempt's home shard, where it is decided.
    pub(super) fn home_of(id: &AttemptId, shards: u16) -> Address {
        Address::of(id.key().shard(shards))
    }
}

impl Mailbox {
    /// That of a leader which takes office now.
    pub fn new(epoch: LeaderEpoch) -> Mailbox {
        let last_serial = Serial { epoch, number: 0 };
        Mailbox { after_commit: VecDeque::new(), to_self: VecDeque::new(), last_serial }
    }

    /// A serial that no leader of this shard has used.
    pub fn next_serial(&mut self) -> Serial {
        self.last_serial.number += 1;
        self.last_serial
    }

    /// Whether the serial is this leader's, and not an earlier one's.
    pub fn has_issued(&self, serial: Serial) -> bool {
        serial.epoch == self.last_serial.epoch
    }

    /// Makes work of a command that is to be run for a shard's leader.
    pub fn remote_work(&mut self, command: Command, step: RemoteStep) -> Work {
        Work::Remote { number: self.next_serial().number, command, step }
    }

    /// Sends a message now. It is dropped if we reach no replica of that shard.
    pub fn send(&mut self, core: &Core, cx: &mut Context, to: Address, body: ShardBody) {
        if to.shard == core.shard {
            return self.to_self.push_back(body);
        }
        let Some(node) = to.node.or_else(|| nearest_replica(core, cx, to.shard)) else { return };
        let body = PeerBody::FromShard(Box::new(from_us(core, body)));
        let message = PeerMessage { from: core.id, to: Recipient::Node(node), body };
        cx.out.to_shards.push((to.shard, message));
    }

    /// Sends a message once the entry `after` is committed, or now if there is none to wait for.
    pub fn send_after(
        &mut self,
        core: &Core,
        cx: &mut Context,
        after: Option<Index>,
        to: Address,
        body: ShardBody,
    ) {
        match after.filter(|&index| index > core.committed.index) {
            Some(index) => {
                let at = self.after_commit.partition_point(|earlier| earlier.0 <= index);
                self.after_commit.insert(at, (index, to, body));
            }
            None => self.send(core, cx, to, body),
        }
    }

    /// Sends the messages whose entries are committed.
    pub fn handle_committed(&mut self, core: &Core, cx: &mut Context) {
        let committed = core.committed.index;
        while let Some((_, to, body)) = self.after_commit.pop_front_if(|next| next.0 <= committed) {
            self.send(core, cx, to, body);
        }
    }

    /// Whether this shard has sent itself a message that it has yet to handle.
    pub fn has_messages_to_self(&self) -> bool {
        !self.to_self.is_empty()
    }

    /// Takes out the oldest such message.
    pub fn take_message_to_self(&mut self, core: &Core) -> Option<ShardMessage> {
        self.to_self.pop_front().map(|body| from_us(core, body))
    }
}

fn from_us(core: &Core, body: ShardBody) -> ShardMessage {
    ShardMessage { shard: core.shard, node: core.id.node(), body }
}

/// We do not know who leads another shard, but its replicas do, and pass the message on. Usually
/// the one in our region is the leader.
fn nearest_replica(core: &Core, cx: &Context, shard: ShardId) -> Option<NodeId> {
    let owners = cx.surroundings.owners_by_shard.get(usize::from(shard))?;
    let (health, here) = (&cx.surroundings.health, core.id.region());
    let is_usable = |&node: &NodeId| health.can_work(node) && health.reaches(core.id.node(), node);
    owners.get(usize::from(here)).copied().filter(is_usable).or_else(|| {
        let usable = (0..).zip(owners).filter(|(_, node)| is_usable(node));
        let usable: Regions = usable.map(|(region, _)| region).collect();
        let region = cx.surroundings.geography.nearest(here, usable, 1).iter().next()?;
        Some(owners[usize::from(region)])
    })
}
