//! Checksummed, batched links between nodes.
//!
//! A node has one peer port, which only other nodes may use. Every connection to it goes through
//! the same steps:
//!
//! 1. a plaintext [`Preamble`] that names the lane, so that a proxy can tell lanes apart;
//! 2. TLS, if the cluster uses it;
//! 3. a hello that says who is dialing, answered by a welcome or a [`Refusal`];
//! 4. frames, each a checksummed batch of (shard, message) items.
//!
//! Messages are sent through a [`Link`], which never blocks and may lose them: the protocol above
//! retries. Snapshots and admin calls need every byte, so each gets a [`Stream`] of its own.
//!
//! A *lane* is a kind of traffic: client requests, control messages, log entries, recovery, or
//! snapshots. Each has connections of its own, so that a heartbeat never waits behind a long log
//! entry.
//!
//! While a path loses packets, a link's frames travel over QUIC beside its TCP connection. See
//! [`UseQuic`].
//!
//! A node uses all of this through an [`Endpoint`], or before it has joined through a [`Dialer`].
//! The threads that do the work are an [`IoPool`].

#![warn(missing_docs)]

mod beneath_tls;
mod budget;
mod compression;
mod connection;
mod dial;
mod endpoint;
mod error;
mod fairness;
mod frame;
pub mod generation;
mod hello;
mod io_pool;
mod joining;
mod link;
mod listen;
mod log_limiter;
mod packing;
mod pair;
mod path;
#[cfg(test)]
mod pins;
mod quic;
mod reactor;
mod receipts;
mod rounds;
mod security;
mod sentinel;
mod socket;
mod steering;
mod stream;
mod text;
mod traffic;
mod turns;
mod unauthenticated;
mod warming;

pub use budget::{OpenFiles, SocketLimits};
pub use compression::Compression;
pub use dial::{Dialer, LinkEvents, QueueBounds};
pub use endpoint::{BoxFuture, Endpoint, Handler, Peer, stripe};
pub use error::{Error, Refusal};
pub use fairness::{FairnessLimiter, Ticket, commands_in};
pub use frame::{Addressee, Batch, Frame, Item, NODE_CHANNEL};
pub use hello::{NodeIdentity, Preamble, WIRE_VERSION, Welcome};
pub use io_pool::{IoPool, IoThread};
pub use joining::listen_before_joining;
pub use link::Link;
pub use log_limiter::LogLimiter;
pub use onetrip_dial::{Connector, read_text, tune, widen_first_window};
pub use path::Losses;
pub use quic::UseQuic;
pub use reactor::{Output, start_runtime};
pub use receipts::{Receipts, Timekeeper};
pub use security::{
    Access, Authority, Certificate, ClientTls, MaybeTls, NodeTls, PasswordHash, Secret, Security,
    SecurityError, User,
};
pub use sentinel::Sentinel;
pub use socket::{
    Socket, accept_next, connected_after, host_warnings, prepare_listener, wait_before_hang_up,
};
pub use stream::Stream;
pub use text::{inherit_pipes, pass_on_pipes, read_text_file};
pub use traffic::TrafficReport;
pub use unauthenticated::{Unauthenticated, UnauthenticatedPermit};
