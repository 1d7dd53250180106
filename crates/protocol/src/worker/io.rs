//! What a worker needs from its host, and what passes between it and the dispatcher.

use onetrip_commands::{Command, Executor};

use crate::client::{Completion, Failure, HeardAge};
use crate::credits::Room;
use crate::forwarding::{ToGateway, ToOwner};
use crate::ids::{ClientId, NodeId, ShardId};
use crate::message::{PeerMessage, ToClient, ToReplica};
use crate::replica::{RecordStream, Replica, Run, Store, Task};
use crate::settings::LiveSettings;
use crate::transaction::{LineCheck, Sessions, Ticket, Token};

/// The network, the disk and the callers. Any message may be lost or late.
pub trait Host<T> {
    /// Lends the cells of a shard that has a replica here, and the thread's executor.
    fn lend<R>(&mut self, shard: ShardId, step: impl FnOnce(&dyn Store, &mut Executor) -> R) -> R;
    /// Calls [`Site::answer_for_lost`](crate::replica::Site::answer_for_lost), unless the disk has
    /// a replica of the shard that is yet to be opened.
    fn answer_for_lost(
        &self,
        shard: ShardId,
        replica: Option<&Replica>,
        message: &PeerMessage,
    ) -> Option<PeerMessage>;
    /// Begins a task of the shard's replica. Its end is reported through
    /// [`Worker::step`](super::Worker::step).
    fn start(&mut self, shard: ShardId, task: Task);
    /// Takes the round's witness records, if any, and saves them after all the saves that have been
    /// started. Once that is synced, it sends each answer to its session's client, which may be the
    /// node's own.
    fn save_records(&mut self, records: &mut RecordStream);
    /// Takes back a replica whose last task has ended it.
    fn close(&mut self, shard: ShardId, replica: Replica);
    /// See [`Worker::note_runs`](super::Worker::note_runs).
    fn note_run(&mut self, _shard: ShardId, _run: Run) {}

    /// Sends to a replica of `shard`.
    fn send_to_peer(&mut self, shard: ShardId, message: PeerMessage);
    /// Sends to the shard's replica on `node`.
    fn send_request(&mut self, node: NodeId, shard: ShardId, message: ToReplica);
    /// Sends to a client's sessions with the shard.
    fn send_answer(&mut self, client: ClientId, shard: ShardId, message: ToClient);
    /// Sends to the node that owns the shard in this region. It must not arrive twice.
    fn send_to_owner(&mut self, node: NodeId, shard: ShardId, message: ToOwner);
    /// Sends to a gateway that has forwarded requests to this one.
    fn send_to_gateway(&mut self, gateway: ClientId, shard: ShardId, message: ToGateway);

    /// Answers a caller.
    fn finish(&mut self, shard: ShardId, token: T, result: Result<Completion, Failure>);
    /// For [`Dispatcher::handle`](crate::dispatcher::Dispatcher::handle), which must get all of a
    /// worker's news in order.
    fn report(&mut self, shard: ShardId, news: News);
}

/// From the dispatcher to one shard's worker, which must get all of that shard's in order.
pub enum Order<T> {
    /// Gives the worker the shard's sessions. It comes first.
    Open(Box<Sessions<T>>),
    /// Calls [`Sessions::submit`].
    Submit {
        /// The connection that sent it.
        stream: u64,
        /// The command and its deadline.
        command: (Command, u64),
        /// Who gets its outcome.
        token: Token<T>,
    },
    /// Asks for one [`News::Checked`].
    Check(LineCheck),
    /// Commands are being stamped, so the word of the shard's age should be kept fresh.
    AgeIsInUse,
    /// Says where the shard's requests go from now on.
    Route(Route),
    /// A link to that node has come up. What was sent on its last one may be lost.
    Reconnect(NodeId),
    /// Takes up the cluster's settings.
    Follow(Box<LiveSettings>),
}

/// Where one node's requests to one shard go.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    /// The nodes that should hold the shard, by region.
    pub owners: Vec<NodeId>,
    /// See [`Sessions::forward_to`].
    pub forward_to: Option<NodeId>,
    /// See [`Sessions::set_gateways`].
    pub gateways: usize,
}

/// From one shard's worker to the dispatcher.
pub enum News {
    /// A step of a transaction has ended.
    Step(Ticket, Result<Completion, Failure>),
    /// The answer to an [`Order::Check`], and whether the line is busy.
    Checked(LineCheck, bool),
    /// The shard's leader has told its age.
    Age(HeardAge),
    /// How many more commands the shard should be given. It is for the gateway, and the dispatcher
    /// ignores it.
    Room {
        /// It holds until the next.
        room: Room,
        /// Most reads will be answered in this region, and so need no room.
        has_lease: bool,
        /// This node is the shard's leader.
        is_led_here: bool,
    },
    /// Whether requests wait for their keys in a leader that serves others. It is sent when that
    /// changes, and is for the gateway too.
    WaitsForKeys(bool),
    /// Sent at a tick, if either has changed.
    Condition {
        /// See [`Sessions::leader`].
        leader: Option<NodeId>,
        /// See [`Sessions::pending`].
        pending: usize,
    },
}
