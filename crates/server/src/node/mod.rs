//! A running node, as the features that are built on it see it.
//!
//! [`Server`] holds the node's parts: its config, disk, links, replicas and client. `serve` makes
//! one, and `admin`, `backup`, `feed` and `http` do their work through it. Nothing here knows of
//! any of those.
//!
//! - [`state`] and [`event`]: the output and the input of the node's state machine.
//! - [`in_force`]: the cluster's users and settings, as this node has them.
//! - [`message`]: what nodes say to each other outside the replication of a shard.
//! - [`ask`] and [`polls`]: putting one question to many nodes, and answering it.
//! - [`pulses`]: noticing quickly that a leading node has fallen silent.
//! - [`erasure`]: getting deleted values out of its files.
//! - [`report`], [`recent`] and [`usage`]: what a node says about itself.

mod ask;
mod cluster_note;
pub mod erasure;
mod event;
mod full_disks;
mod gates;
mod in_force;
mod lossy_links;
mod message;
mod polls;
pub mod pulses;
pub mod recent;
mod report;
mod server;
mod state;
mod usage;

pub use ask::{
    ask_all, ask_all_around_cuts, ask_each, ask_each_around_cuts, find_cursor,
    may_use_libraries_older_than, redis_addresses,
};
pub use cluster_note::ClusterNote;
pub use event::Event;
pub use full_disks::FullDisks;
pub use lossy_links::LossyLinks;
pub use message::{Answer, NodeCall, NodeMessage, PageRequest, Question, Wanted};
pub use report::{DigestReport, NodeReport, clock_problem};
pub use server::Server;
pub use state::{NodeState, Start};
pub use usage::{Usage, available_memory_bytes};
