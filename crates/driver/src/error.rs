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
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::TryAgain(why) => Error::TryAgain(why),
            Failure::Unknown(why) => Error::Unknown(why),
        }
    }
}

impl From<Error> for onetrip_commands::Reply {
    fn from(error: Error) -> Self {
        Self::error(error.to_string())
    }
}
