//! What can go wrong. Each message of [`Error`] is also the Redis error that a gateway sends.

use onetrip_protocol::client::Failure;

/// Why a command has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It was not applied, and never will be.
    #[error("TRYAGAIN {0}")]
    TryAgain(&'static str),
    /// It may have been applied, or may be yet. Repeat it with the same ONCE token to find out.
    #[error("UNKNOWN {0}")]
    Unknown(&'static str),
    /// It is wrong as it stands, and was not applied.
    #[error("{0}")]
    Invalid(String),
    /// It ran, and answered with this error. A script that returns an error keeps what it wrote.
    #[error("{0}")]
    Failed(String),
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::TryAgain(why) => Error::TryAgain(why),
            Failure::Unknown(why) => Error::Unknown(why),
        }
    }
}

/// Why a client could not be made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant has its message")]
pub enum ConnectError {
    #[error("no seed address was given; pass the peer address of at least one node")]
    NoSeeds,
    #[error("could not connect to any seed; the last, {address}, failed with: {source}")]
    Unreachable { address: String, source: onetrip_transport::Error },
    #[error("the cluster has no region named {name}; it has {known}")]
    UnknownRegion { name: String, known: String },
    #[error(transparent)]
    Tls(#[from] onetrip_transport::SecurityError),
}
