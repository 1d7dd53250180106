//! What is said before any frame of messages.

use onetrip_protocol::ids::{ClientId, NodeId, Region};
use onetrip_protocol::message::Lane;
use serde::{Deserialize, Serialize};

use crate::{Access, Error, Membership, Secret};

/// Raised whenever nodes of two builds could misread each other.
pub const WIRE_VERSION: u8 = 2;
pub(crate) const ADMIN_LANE: u8 = 5;
/// Nobody is trusted with more memory than this before saying who they are.
pub(crate) const MAX_HELLO_BYTES: usize = 4096;

/// The first bytes that a dialer sends, outside TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub version: u8,
    /// A [`Lane`], or 5 for an admin call.
    pub lane: u8,
    pub region: Option<Region>,
}

impl Preamble {
    pub const BYTES: usize = 8;

    pub fn encode(self) -> [u8; Preamble::BYTES] {
        [b'1', b'T', b'R', b'P', self.version, self.lane, self.region.unwrap_or(u8::MAX), 0]
    }

    pub fn decode(bytes: [u8; Preamble::BYTES]) -> Result<Preamble, Error> {
        let [b'1', b'T', b'R', b'P', version, lane, region, _] = bytes else { return Err(Error::NotOnetrip) };
        Ok(Preamble { version, lane, region: (region != u8::MAX).then_some(region) })
    }

    pub(crate) fn message_lane(self) -> Option<Lane> {
        let lanes = [Lane::Client, Lane::Control, Lane::Log, Lane::Recovery, Lane::Snapshot];
        lanes.into_iter().find(|&lane| lane as u8 == self.lane)
    }
}

/// A client's proof that its id is its own.
///
/// The id is a hash of the key. Ids appear in the data (in WATCH versions, for one), and keys only in
/// hellos, so knowing another client's id is not enough to take over its answers or its sessions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClientKey([u8; 16]);

impl ClientKey {
    pub fn random() -> ClientKey {
        ClientKey(rand::random())
    }

    pub fn id(&self) -> ClientId {
        let digest = ring::digest::digest(&ring::digest::SHA256, &self.0);
        ClientId::from_le_bytes(*digest.as_ref().first_chunk().expect("a digest has 32 bytes"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// `None` from a dialer that has yet to learn it.
    pub cluster: Option<u64>,
    /// The node that the dialer means to reach. Its address may since have gone to another.
    pub target: Option<NodeId>,
    pub credentials: Credentials,
    /// Set on the client lane.
    pub client: Option<ClientKey>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Credentials {
    /// A node, which has no id until it has joined. With TLS its certificate must vouch for it too.
    Member {
        /// Its id and boot id.
        node: Option<(NodeId, u64)>,
        secret: Option<Secret>,
    },
    User {
        name: String,
        password: Secret,
    },
    Anonymous,
}

pub(crate) type Answer = Result<Welcome, Refusal>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub from: Membership,
    /// What the dialer may do.
    pub access: Access,
}

/// Why a node turned a dialer away. Every version of the protocol must be able to read the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the node speaks wire version {speaks}, not {offered}; upgrade the older of the two")]
    UnknownVersion { offered: u8, speaks: u8 },
    #[error("the node belongs to cluster {found:016x}, not {expected:016x}; check the address")]
    OtherCluster { expected: u64, found: u64 },
    #[error("the address belongs to node {found}, not node {expected}")]
    OtherNode { expected: NodeId, found: NodeId },
    #[error("wrong user name or password")]
    BadPassword,
    #[error("the cluster requires a user name and password")]
    PasswordRequired,
    #[error("the dialer is not one of this cluster's nodes; check its certificate and cluster secret")]
    NotMember,
    #[error("the dialer may not use this lane")]
    WrongLane,
    #[error("the node has as many clients as it allows; try again later")]
    TooManyClients,
}
