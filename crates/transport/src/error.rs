//! Why a connection could not be made or kept.

use onetrip_protocol::codec::Malformed;
use onetrip_protocol::ids::NodeId;

use crate::Refusal;

#[derive(Debug, thiserror::Error)]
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
    #[error("the client sent {0}")]
    Forbidden(&'static str),
    #[error("node {0} is not in the cluster map")]
    UnknownNode(NodeId),
}

impl From<tokio::time::error::Elapsed> for Error {
    fn from(_: tokio::time::error::Elapsed) -> Error {
        Error::TimedOut
    }
}
