//! A node's driver of the protocol's client, which speaks to leaders and witnesses.
//!
//! A write goes to its shard's leader and to its witnesses at once, and is complete after one round
//! trip to the nearest majority unless it conflicts with another. The client retries under the same
//! request id until it is answered, so a failover never applies a command twice. Every node's Redis
//! gateway is built on this crate. Applications use `onetrip-client` instead.

#![warn(missing_docs)]

mod client;
mod clock;
mod error;
mod full_shards;
mod intake;
mod links;
mod live;
mod outcome;
mod rooms;
mod sent;
mod shards;
mod stats;
mod stream;

pub use client::Client;
pub use clock::{Clock, moment, outlast};
pub use error::Error;
pub use intake::Intake;
pub use onetrip_pacing::Uptime;
pub use onetrip_protocol::client::{Completion, Path};
pub use onetrip_protocol::settings::ClientSettings;
pub use onetrip_protocol::transaction::{Link, rooms_for_chains};
pub use outcome::{Outcome, Pending, Recipient};
pub use rooms::{COMMAND_OVERHEAD_BYTES, Demand, Need, Place, Rooms, charged_bytes};
pub use sent::Sent;
pub use shards::{Outcomes, Waiter, Workers};
pub use stats::{Histogram, Stats};
pub use stream::{StreamId, UserId};
