//! The server and the operator's tool, which are one program.
//!
//! The modules are listed from the bottom up, and each uses only those before it.
//!
//! - `places`: where nodes are, and which losses the cluster survives.
//! - `config`: the configuration file, and how it divides the machine's cores and memory.
//! - `shards`: the threads that run this node's replicas.
//! - `node`: a running node's parts, and the messages between nodes.
//! - `feed`: the change feed.
//! - `backup`: taking a consistent copy of all shards, the backup file, and restoring.
//! - `admin`: the `ONETRIP` commands of the Redis port.
//! - `http`: metrics, health checks and the status page.
//! - `serve`: starting a node, running its state machine, and stopping it.
//! - `version`: the numbers of this release and of its formats.
//! - [`cli`]: the command line. Apart from `serve` and `init`, its commands are clients of `admin`.
//!
//! The rules of replication are not here. They are state machines in `onetrip-protocol`, which do
//! no IO. This crate gives them their input and carries out what they ask for.

mod admin;
mod backup;
mod balance;
pub mod cli;
mod config;
mod feed;
mod http;
mod node;
#[cfg(test)]
mod pins;
mod places;
mod serve;
mod shards;
#[cfg(test)]
mod syncs;
mod version;
