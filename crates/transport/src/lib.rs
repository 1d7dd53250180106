//! Checksummed, batched links between nodes and clients.
//!
//! A node has one peer port. Every connection to it goes through the same steps:
//!
//! 1. a plaintext [`Preamble`] that names the lane, so that a proxy can tell lanes apart;
//! 2. TLS, if the cluster uses it;
//! 3. a hello that says who is dialing, answered by a welcome or a [`Refusal`];
//! 4. frames, each a checksummed batch of (shard, message) items.
//!
//! Messages are sent through a [`Link`], which never blocks and may lose them: the protocol above
//! retries. Snapshots and admin calls need every byte, so each gets a [`Stream`] of its own.

mod dial;
mod endpoint;
mod error;
mod frame;
mod hello;
mod io_pool;
mod link;
mod listen;
mod overhear;
mod pump;
mod security;
mod socket;
mod stream;
mod traffic;

pub use dial::{Dialer, LinkEvents};
pub use endpoint::{BoxFuture, Caller, Endpoint, Handler, Membership, Peer, strand};
pub use error::Error;
pub use frame::{Batch, Frame, NODE_CHANNEL};
pub use hello::{ClientKey, Preamble, Refusal, WIRE_VERSION, Welcome};
pub use io_pool::{IoPool, IoThread};
pub use link::Link;
pub use overhear::overhear;
pub use security::{
    Access, Authority, Certificate, ClientTls, MaybeTls, NodeTls, PasswordHash, Secret, Security,
    SecurityError, User, Users,
};
pub use socket::{Socket, accept_next, host_warnings, prepare_listener, tune};
pub use stream::Stream;
pub use traffic::TrafficReport;
