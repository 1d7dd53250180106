//! The Rust client, which speaks to leaders and witnesses itself.

mod client;
mod connect;
mod error;
mod outcome;
mod shards;
mod stats;
mod unlanded;

pub use client::{Client, StreamId};
pub use connect::Options;
pub use error::{ConnectError, Error};
pub use onetrip_protocol::settings::ClientSettings;
pub use outcome::{Outcome, Pending, Recipient};
pub use stats::{Histogram, Stats};
pub use unlanded::{Completion, Path};
