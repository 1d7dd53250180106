//! The Redis protocol, served through the client.
//!
//! Each connection is one task, and no request has a task or a future of its own. The task reads what
//! has arrived, submits every whole command in it to the client without waiting, and writes out the
//! replies that have come back, in order.
//!
//! - `resp`: bytes to commands, and replies to bytes.
//! - `connection`: the socket and the bounds on its buffers.
//! - `session`: what each command means, and a connection's state between commands.
//! - `replies`: keeps replies in the order of their commands.
//! - `scripts`, `scan`: what is shared by all connections.

mod connection;
mod gateway;
mod replies;
mod resp;
mod scan;
mod scripts;
mod session;
mod turnstile;

pub use gateway::{Admin, Gateway, GatewayStats, Limits};
