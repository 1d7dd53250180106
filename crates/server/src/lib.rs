//! The server and the operator's tool.
//!
//! - [`config`]: the configuration file.
//! - `serve`: starting and stopping a node, and running its state machine.
//! - `shards`: the threads that run its replicas.
//! - [`admin`]: the `ONETRIP` commands, and `http`: metrics, health and the status page.
//! - `backup`: cutting all shards at one moment, the backup file, and restoring.
//! - [`cli`]: the command line, which is a client of those commands.

pub mod admin;
mod allocator;
mod backup;
pub mod cli;
pub mod config;
mod http;
mod serve;
mod shards;

pub use self::allocator::Recycler;
