//! The Redis protocol, served through the client.
//!
//! Each connection is one task, and no request has a task or a future of its own. The task reads
//! what has arrived, submits every whole command in it to the client without waiting, and writes
//! out the replies that have come back, in order.
//!
//! - `resp`: bytes to commands, and replies to bytes.
//! - `users` and `lease`: who may log in, and for how long the node may rely on knowing that.
//! - `connection`, `input` and `budget`: the socket and the bounds on its buffers.
//! - `session`: what each command means, and a connection's state between commands.
//! - `order` and `guards`: when each command is sent, so that they take effect in order.
//! - `replies`: keeps replies in the order of their commands.
//! - `directory`: the slot map that cluster clients are given.
//! - `limiters`: how connections share a busy thread.
//! - `door`: where commands wait while the cluster is busy, and when they are refused.
//! - `shared`: what all connections share, such as `scripts`, `cursors` and the `key_count`.
//! - `scan`: SCAN and the other commands that walk the shards.
//! - `room`: bounds what scans and polls gather.
//! - `roster` and `command_counts`: who is connected, and what they send.
//! - `tracking`, `libraries` and `watch_turns`: clients' caches, functions, and fair WATCH loops.
//! - `pasted`: functions until the upgrade from 0.5.0 is finalized.
//! - `flush`: FLUSHDB.
//! - `settling` and `earlier_releases`: how its own commands run once in a repeated batch.
//! - `arrival`: how long a command may have waited in its socket.
//! - `starting`: what the port answers before the node has a cluster.

#![warn(missing_docs)]

mod arrival;
mod budget;
mod command_counts;
mod connection;
mod cursors;
mod deadlines;
mod directory;
mod door;
mod earlier_releases;
mod error_counts;
mod fair_semaphore;
mod flush;
mod gateway;
mod guards;
mod input;
mod key_count;
mod lease;
mod libraries;
mod limiters;
mod members;
mod order;
mod pasted;
mod pulse;
mod refusal;
mod refusal_marks;
mod replies;
mod resp;
mod roster;
mod scan;
mod scripts;
mod session;
mod settling;
mod shared;
mod starting;
mod tracking;
mod users;
mod watch_turns;

pub use cursors::Cursors;
pub use directory::{Directory, RedisAddress};
pub use fair_semaphore::FairSemaphore;
pub use gateway::Gateway;
pub use lease::Lease;
pub use pasted::LibrariesCopies;
pub use refusal::PORT_IS_FULL;
pub use refusal_marks::{RefusalMark, RefusalMarks};
pub use resp::{Parsed, Parser, RequestLimit};
pub use scripts::Scripts;
pub use shared::{Admin, Limits, Memory};
pub use starting::{Starting, serve_while_starting};
pub use tracking::Tracking;
pub use users::{DEFAULT_USER, Order, Tokens, UNKNOWN_LOGIN, UserSettings, Users};
pub use watch_turns::{WatchClaim, WatchTurns};
