//! What nodes say to each other on a [line](crate::line).

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::blocking::Source;
use onetrip_commands::published::Publication;
use onetrip_commands::turn::WaiterId;
use onetrip_commands::{Command, Key};
use onetrip_protocol::ids::{Index, NodeId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// The sender's time, in microseconds since it made the line.
    Ping(u64),
    Pong(u64),

    /// The sender has this many subscribers of the topic.
    Interest(Topic, u32),
    /// Asks for a `Synced`, which shows that all earlier messages have been heard. Number 0
    /// asks whether the receiver has had a subscriber.
    Sync(u64),
    Synced(u64),
    Publish(Envelope),

    /// No longer sent.
    Wait(u64, Wait),
    Withdraw(u64),

    /// Asks for a `Fresh` for each of the receiver's shards. The time is as in a `Ping`.
    Refresh(u64),
    /// The sender can read the shard as of this index, which is behind every write that was
    /// complete when that `Refresh` was sent.
    Fresh {
        asked_us: u64,
        shard: ShardId,
        index: Index,
    },
    /// Answered by `Served` or `Elsewhere`.
    Read(u64, StaleRead),

    /// Answers the request of this number.
    Answer(u64, Answer),

    /// Answered by `Served` or `Elsewhere`, unless it is withdrawn. The pop is run only for an
    /// `Offer` that has been accepted.
    Join(u64, Wait),
    Accept(u64),
    /// Asks for a `Clear` once these keys of one shard have served the waiters that have an offer
    /// now, and that began before this [time](Wait::since). It may get an `Elsewhere`.
    Yield(u64, Vec<Source>, (u64, u64)),
    /// It lasts until it is withdrawn, or answered by `Elsewhere`.
    StandBy(u64, Standby),

    /// The receiver has been removed from the cluster, so only its `Relay`s are heeded.
    Removed,
    /// Has a write run for a removed node. Answered by `Served`, or by `Elsewhere` if it fails.
    Relay(u64, Command),

    /// Makes a pop a guest of the key's [usher](onetrip_protocol::usher), until it is withdrawn or
    /// answered by `Served` or `Elsewhere`.
    Attend(u64, Guest),
    /// Accepts an `Offer` to that guest, with the try to run.
    Take(u64, Command),

    /// As a connection's whole first chunk: the receiver is to [relay](crate::relay) the rest.
    Through(NodeId),

    /// Asks for a `Following`, and then for a `Changed` whenever the receiver's log changes this
    /// stream, until it is withdrawn.
    Follow(u64, Key),

    /// A `Publish` whose publisher may use other nodes too. Its command was sent at most so many
    /// microseconds ago.
    PublishFrom(Envelope, Sender, u64),

    /// This pop's first try may have joined the key's line, and has no reply yet. It lasts until it
    /// is withdrawn.
    Expect(u64, Guest),
    /// Withdraws an `Attend` whose wait has ended, so that no place is kept for it.
    Ended(u64),
    /// Asks for a `Clear` once the receiver has handed over or put back all that its pops have so
    /// far taken from this key, or for a receipt from its tag. It may get an `Elsewhere`.
    Settle(u64, Key),
    /// The sender runs a GIVEUP that may put an element back into this key, and says so again while
    /// that lasts. The flag says that it has lasted for long.
    Returning(Key, bool),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// An encoded reply.
    Served(Bytes),
    /// Nothing more will be done. The shard's leader is named if it is known.
    Elsewhere(Option<NodeId>),
    /// An element has come, and it is this waiter's turn.
    Offer,
    /// The pop has found nothing after all, and the waiter keeps its turn.
    Missed,
    Clear,
    /// The sender now leads the shard of this standby. That stays, but gets no further answer.
    Leads,
    Following,
    /// So many entries were added. With a loss, the stream or one of its groups has gone.
    Changed {
        entries: u32,
        has_loss: bool,
    },
}

impl Answer {
    /// Whether its request gets no further one.
    pub fn is_last(&self) -> bool {
        matches!(self, Answer::Served(_) | Answer::Elsewhere(_) | Answer::Clear)
    }
}

/// What a connection can subscribe to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Topic {
    /// Each kind has its own names.
    pub kind: TopicKind,
    /// A channel's name, or a pattern.
    pub name: Bytes,
}

/// The kinds of [`Topic`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TopicKind {
    /// Of SUBSCRIBE.
    Channel,
    /// Of PSUBSCRIBE.
    Pattern,
    /// Of SSUBSCRIBE.
    ShardChannel,
}

impl TopicKind {
    /// In the order of their numbers.
    pub const ALL: [TopicKind; 3] =
        [TopicKind::Channel, TopicKind::Pattern, TopicKind::ShardChannel];
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The publisher's node, and that node's boot id.
    pub origin: (NodeId, u64),
    /// Rises with each of the origin's publications.
    pub number: u64,
    /// Nodes of the receiver's region. It passes the envelope on to those that it is not.
    pub to: Vec<NodeId>,
    pub publication: Publication,
}

/// A publisher that may move from node to node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sender {
    /// It is drawn at random.
    pub id: u64,
    /// It rises whenever the publisher's messages may take another way.
    pub epoch: u64,
}

/// Puts a caller in line for the elements of one key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wait {
    pub source: Source,
    /// When the caller began to wait, by the cluster's time, and a number that breaks ties.
    pub since: (u64, u64),
    /// The caller's pop. It has a token, so it takes an element once however often it is run.
    /// Its places share it, since it has all their keys.
    pub attempt: Arc<Command>,
}

/// A pop that waits in one key's line.
#[derive(Clone, Serialize, Deserialize)]
pub struct Guest {
    pub source: Source,
    pub id: WaiterId,
    /// When the caller began to wait, by the cluster's time, and a number that tells it from its
    /// node's other waits.
    pub since: (u64, u64),
    pub spans_shards: bool,
}

/// Tells a follower's node that a caller waits for these keys of one shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct Standby {
    pub shard: ShardId,
    pub sources: Vec<Source>,
    /// As in its [`Wait`].
    pub since: (u64, u64),
}

#[derive(Serialize, Deserialize)]
pub struct StaleRead {
    pub shard: ShardId,
    /// It must see the log through this index.
    pub through: Index,
    /// It must see no change of its keys that comes after this index.
    pub unchanged_after: Option<Index>,
    pub command: Command,
}

#[test]
fn pins_services() {
    let mut pins = onetrip_pins::Pins::new("services", &[onetrip_pins::WIRE]);
    pins.sent::<Message>("Message");
    pins.check();
}
