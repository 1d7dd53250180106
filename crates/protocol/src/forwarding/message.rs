//! What a gateway and a shard's owner say to each other.
//!
//! These may be lost, reordered or repeated, except that a [`Forward`] must never be repeated: the
//! gateway tells its caller that a refused request will not run, so no second copy of it may arrive
//! later.

use bytes::Bytes;
use onetrip_commands::Command;
use serde::{Deserialize, Serialize};

use crate::client::{Path, Refusal};
use crate::credits::Room;
use crate::ids::{ClientId, Seq};
use crate::message::Origin;

/// Names a request among those that one gateway forwards for one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForwardId {
    /// Counts up from 1. It is the `seq` of the request's origin.
    pub number: Seq,
    /// Whether it is to be logged. A read may be forwarded first without and then with this.
    pub is_logged: bool,
}

/// A request that the receiver is to run in its own session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forward {
    /// Comes back with the request's ending.
    pub id: ForwardId,
    /// The gateway's connection that sent it.
    pub stream: u64,
    /// Makes further copies of it safe. A read that follows nothing may have none.
    pub origin: Option<Origin>,
    /// What to run.
    pub command: Command,
    /// A write must not take effect after this.
    pub deadline: OwnersTime,
}

/// A time on an owner's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnersTime {
    /// Names the owner's process, since the clock starts again with each.
    pub owner: ClientId,
    /// The time.
    pub us: u64,
}

/// From a gateway to the owner. Each names the gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToOwner {
    /// Asks the owner to run a request.
    Forward(ClientId, Forward),
    /// Asks whether the owner is working, and still has these requests.
    Check(ClientId, Vec<ForwardId>),
}

/// From the owner to a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToGateway {
    /// The owner is finished with that request.
    Ended(ForwardId, Ending),
    /// The answer to a check. An owner that cannot reach the shard's leader gives none.
    Working {
        /// Those of the checked requests that the owner does not have.
        missing: Vec<ForwardId>,
        /// When it answered. The gateway sets its deadlines by this.
        now: OwnersTime,
        /// Its date at that time.
        date_ms: u64,
    },
    /// How much more the gateway should forward in the next tick.
    Room(Room),
    /// Follows the answer to a check: some requests wait for their keys, and others are served.
    WaitingForKeys,
}

/// What became of one copy of a forwarded request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// It is complete.
    Done {
        /// The encoded reply.
        reply: Bytes,
        /// What made the reply final.
        path: Path,
    },
    /// The owner did not send it.
    Refused(Refusal),
    /// It has no reply, and the gateway should send the request again.
    NotRun,
    /// It is a read that would have to wait for the log, where a logged copy need not.
    ShouldBeLogged,
    /// The shard has forgotten the origin's session. It takes new ones born at `horizon_ms` or
    /// later.
    OriginExpired {
        /// The earliest birth time that the shard accepts for a new session.
        horizon_ms: u64,
    },
}

/// Either of the two, as it travels between nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Forwarding {
    /// For the receiver as an owner.
    ToOwner(ToOwner),
    /// For the receiver as a gateway.
    ToGateway(ToGateway),
}
