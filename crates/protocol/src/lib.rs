//! CURP over Raft as state machines with no IO.
//!
//! Messages, ticks and disk completions go in; things to send and to save come out. The server and
//! the simulator drive this same code.
//!
//! - [`replica`]: one copy of one shard: Raft member, witness and, at times, leader.
//! - [`client`]: one client's dealings with one shard.
//! - [`transaction`]: one client's commands that span shards.
//! - [`node`]: one node's dealings with the others: the cluster map, founding, old disks.

mod by_seq;
pub mod client;
pub mod codec;
mod dealing;
pub mod entry;
pub mod geography;
pub mod ids;
pub mod message;
pub mod node;
pub mod replica;
pub mod sabotage;
pub mod settings;
pub mod state;
pub mod transaction;
