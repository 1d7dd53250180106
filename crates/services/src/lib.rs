//! What nodes do for each other's connections outside the log. `docs/protocol/services.md` explains
//! it.
//!
//! - `pubsub` carries published messages to their subscribers.
//! - `queues` has blocking pops wait their turn.
//! - `streams` has reads wait for a stream's entries.
//! - `stale` answers reads in their own region, after `READONLY ms`.
//!
//! None of this state is on disk. What a node keeps for another lasts as long as the `line` on
//! which it was asked to, and the other asks again on its next line.

#![warn(missing_docs)]

mod line;
mod message;
mod node;
mod pubsub;
mod queues;
mod relay;
mod services;
mod sighting;
mod stale;
mod streams;

pub use message::{Sender, Topic, TopicKind};
pub use node::{Checkpoint, Host, ReadJob};
pub use pubsub::{Delivery, MAX_SUBSCRIBER_BYTES, Mailbox, PUBLISHING_TURN, PubSub};
pub use queues::{Handover, PopEvent, PopRequest, PopToken, Waiters};
pub use services::Services;
pub use stale::StaleReads;
pub use streams::{ReadRequest, Readers};
