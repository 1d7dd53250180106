//! The handshake, which comes before any frame of messages.
//!
//! The dialer sends a [`Preamble`] in the clear, starts TLS if the cluster uses it, and sends a
//! [`Hello`] that says who it is and whom it means to reach. The node answers with a [`Welcome`] or
//! a [`Refusal`]. From version 0.7 on, a node's welcome to another is followed by its timestamp, in
//! the same frame.

use onetrip_protocol::ids::{ClientId, NodeId, Region};
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::Receipt;
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};

use crate::{Error, Refusal, Secret};

/// Raised whenever nodes of two builds could misread each other.
pub const WIRE_VERSION: u8 = wire_version(Version::NEWEST);
/// That of release 0.6.0. It also speaks the version of 0.5.0, but it could finalize a cluster at
/// forms that this program does not have.
const NEVER_ADMITTED: u8 = 18;
pub(crate) const ADMIN_LANE: u8 = 5;
pub(crate) const SERVICES_LANE: u8 = 6;
/// Nobody is trusted with more memory than this before saying who they are.
pub(crate) const MAX_HELLO_BYTES: usize = 4096;

pub(crate) const fn wire_version(version: Version) -> u8 {
    match version {
        Version::V0_5 => 17,
        Version::V0_7 => 19,
    }
}

/// The first bytes that a dialer sends, outside TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// The wire version that the node must be able to read.
    pub version: u8,
    /// The dialer's [`WIRE_VERSION`], or zero from a program that speaks only `version`.
    pub newest_version: u8,
    /// A [`Lane`], 5 for an admin call, or 6 for the services.
    pub lane: u8,
    /// The dialer's region, if it knows it. Nothing vouches for this, so it serves only for
    /// statistics and for the lab's delays.
    pub region: Option<Region>,
}

impl Preamble {
    /// Its length on the wire, in every version.
    pub const BYTES: usize = 8;

    /// Its form on the wire.
    pub fn encode(self) -> [u8; Preamble::BYTES] {
        let region = self.region.unwrap_or(u8::MAX);
        [b'1', b'T', b'R', b'P', self.version, self.lane, region, self.newest_version]
    }

    /// Fails unless the bytes begin as every version's preamble does.
    pub fn decode(bytes: [u8; Preamble::BYTES]) -> Result<Preamble, Error> {
        let [b'1', b'T', b'R', b'P', version, lane, region, newest_version] = bytes else {
            return Err(Error::NotOnetrip);
        };
        Ok(Preamble {
            version,
            newest_version,
            lane,
            region: (region != u8::MAX).then_some(region),
        })
    }

    /// Fails unless the dialer speaks some wire version from `required` up to ours.
    pub(crate) fn check_version(self, required: u8) -> Result<(), Refusal> {
        let offered = self.newest_version.max(self.version);
        match self.version <= WIRE_VERSION && offered >= required && offered != NEVER_ADMITTED {
            true => Ok(()),
            false => Err(Refusal::UnknownVersion { offered, speaks: WIRE_VERSION }),
        }
    }

    pub(crate) fn message_lane(self) -> Option<Lane> {
        let lanes = [Lane::Client, Lane::Control, Lane::Log, Lane::Recovery, Lane::Snapshot];
        lanes.into_iter().find(|&lane| lane as u8 == self.lane)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// `None` from a dialer that has yet to learn it.
    pub cluster: Option<u64>,
    /// The node that the dialer means to reach. Its address may since have gone to another.
    pub target: Option<NodeId>,
    pub credentials: Credentials,
    /// On the client lane, the id of the dialer's own client.
    pub client: Option<ClientId>,
    /// It is a further connection of a [pair](crate::pair), and does not replace the first.
    pub joins_pair: bool,
}

impl Hello {
    pub fn new(cluster: Option<u64>, credentials: Credentials) -> Hello {
        Hello { cluster, target: None, credentials, client: None, joins_pair: false }
    }
}

/// With TLS, the dialer's certificate must vouch for it too.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Credentials {
    /// Its id and boot id. It has none until it has joined.
    pub node: Option<(NodeId, u64)>,
    pub secret: Option<Secret>,
}

pub(crate) type Answer = Result<Welcome, Refusal>;

/// A node's answer to a dialer that it lets in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// Who the node is.
    pub from: NodeIdentity,
    /// The id of the node's own client.
    pub client: ClientId,
    /// What the node knows of the dialer.
    pub receipt: Option<Receipt>,
}

/// Who a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    /// `None` until it has created or joined one.
    pub cluster: Option<u64>,
    /// Its id in the cluster map.
    pub node: NodeId,
    /// The region that it runs in.
    pub region: Region,
    /// Differs each time the node starts.
    pub boot: u64,
}
