//! Sends commands in batches until they are answered, for the proxy and the Rust client.
//!
//! docs/clients.md has the rules of BATCH, by which a node makes a repeat harmless. This crate
//! follows them in four steps:
//!
//! 1. A [`Request`] is a command or a block. The nodes' own [`Table`] of commands tells its keys.
//! 2. A [`Plan`] sorts one pipeline's requests into batches, by the nodes that hold them. It holds
//!    a batch back until no repeat of an earlier one could change the order.
//! 3. A [`Repeater`] sends each batch, and sends it again until all of it is answered.
//! 4. The [`Cluster`] knows which nodes are well, and lends connections to them, called *links*.

#![warn(missing_docs)]

mod batch;
mod clock;
mod cluster;
mod link;
mod plan;
mod profile;
mod repeater;
mod request;
mod scripts;
mod sender;
mod subscriptions;
mod table;
mod view;
mod watcher;

pub use batch::{Batch, Key};
pub use cluster::{Cluster, Config, Counts};
pub use link::Tls;
pub use plan::Plan;
pub use profile::Profile;
pub use repeater::{Event, Patience, Reading, Repeater};
pub use request::{Kind, Request, without_once};
pub use table::Table;
pub use view::{Problem, View};
