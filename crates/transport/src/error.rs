//! Why a connection could not be made or kept.

use onetrip_protocol::codec::Malformed;
use onetrip_protocol::ids::NodeId;
use serde::{Deserialize, Serialize};

/// Why a connection could not be made or kept.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
    #[error("the other side did not answer in time")]
    TimedOut,
    #[error("the other side closed the connection")]
    Closed,
    #[error("the other side does not speak Onetrip's peer protocol; check the address and port")]
    NotOnetrip,
    #[error("a frame of {bytes} bytes is over the limit of {limit}")]
    FrameTooLarge { bytes: usize, limit: usize },
    #[error("a frame was damaged on its way: its checksum does not match")]
    BadChecksum,
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("node {0} is not in the cluster map")]
    UnknownNode(NodeId),
}

impl Error {
    /// Whether a dial reached its machine, or a proxy before it, and no process took it. A link
    /// that is cut gives silence, or says that there is no route.
    pub(crate) fn is_nobody_there(&self) -> bool {
        use std::io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        match self {
            Error::Io(error) => {
                matches!(
                    error.kind(),
                    ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof
                )
            }
            other => matches!(other, Error::Closed),
        }
    }
}

impl From<tokio::time::error::Elapsed> for Error {
    fn from(_: tokio::time::error::Elapsed) -> Error {
        Error::TimedOut
    }
}

/// Why a node turned a dialer away. Every version of the protocol must be able to read the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum Refusal {
    #[error("the node speaks wire version {speaks}, not {offered}; upgrade the older of the two")]
    UnknownVersion { offered: u8, speaks: u8 },
    #[error("the node belongs to cluster {found:016x}, not {expected:016x}; check the address")]
    OtherCluster { expected: u64, found: u64 },
    #[error("the address belongs to node {found}, not node {expected}")]
    OtherNode { expected: NodeId, found: NodeId },
    #[error(
        "the dialer is not one of this cluster's nodes; check its certificate and cluster secret"
    )]
    NotMember,
    #[error("the dialer may not use this lane")]
    WrongLane,
    #[error("the node has yet to find its cluster")]
    Starting,
    #[error("the dialer has been removed from the cluster; stop it")]
    Removed,
}
