//! Onetrip's replication protocol, CURP over Raft, as state machines that do no IO.
//!
//! With Raft alone, a write travels from the client to the leader, from there to a majority, and
//! back: two wide-area round trips. CURP (Park and Ousterhout, NSDI 2019) saves one. The client
//! sends the write to the leader and, at the same time, to *witnesses*, which put it on disk
//! without ordering it. If no other pending write touches its keys, its order cannot matter, so the
//! client is done as soon as the leader and enough witnesses have answered. That is the *fast
//! path*. Any other write waits for Raft to commit it, which is the *ordered path*. If the leader
//! dies, its successor collects the witnesses' records and runs them again.
//!
//! Messages, ticks and disk completions go in; things to send and to save come out. Time is an
//! argument. The server and the simulator drive this same code, so a seed replays any failure.
//!
//! The state machines:
//!
//! - [`client`] sends one client's requests to one shard, and decides when a reply is final.
//! - [`replica`] is one copy of one shard: a Raft member, a witness and, at times, the leader.
//! - [`forwarding`] passes a gateway's requests to the node of its region that holds the shard.
//! - [`credits`] keeps what a leader cannot run yet from being sent to it.
//! - [`transaction`] drives commands whose keys are in several shards.
//! - [`worker`] runs the replicas and the sessions of some shards, and [`dispatcher`] hands it
//!   commands. These two are what the server and the simulator drive.
//! - [`usher`] calls the blocking pops that wait for a key.
//! - [`node`] does what is not about one shard: bootstrap, the cluster map, health and old disks.
//!
//! What they share:
//!
//! - [`message`] and [`shard_message`] define what is sent. Start reading at the first.
//! - [`entry`] lays out a log entry, and [`state`] and [`tokens`] are what the log builds.
//! - [`fence`] keeps a dead voter out of the quorums, so that restarts need not wait for it.
//! - [`lineage`] tells the log from one that grew after the disks went back to earlier copies.
//! - [`health`], [`geography`] and [`assignment`] decide where leaders and witnesses go.
//! - [`lease`] explains how a tag's home region answers reads by itself.
//! - [`calendar`] gives the date that a majority agrees on, by which keys expire.
//! - [`version`] says which release's forms may be sent and stored.
//! - [`sabotage`] breaks each safety rule on purpose, to show that the checks would notice.
//!
//! An `assert!` states an invariant of our own, and stays on in release builds. What a client sends
//! is checked, and ignored if it is malformed.

#![warn(missing_docs)]

pub mod assignment;
pub mod bounds;
mod by_seq;
pub mod calendar;
pub mod causes;
pub mod client;
pub mod codec;
pub mod credits;
pub mod deadline;
pub mod dispatcher;
pub mod entry;
pub mod fence;
pub mod forwarding;
pub mod geography;
pub mod health;
pub mod ids;
pub mod inline_bytes;
pub mod lease;
pub mod line;
pub mod lineage;
pub mod memory;
pub mod message;
pub mod node;
mod peer_form;
pub mod prefetch;
pub mod raise;
mod remote_clock;
pub mod replica;
pub mod sabotage;
mod seq_set;
pub mod settings;
pub mod shard_message;
pub mod spare;
pub mod state;
mod token_headers;
pub mod tokens;
pub mod transaction;
pub mod usher;
pub mod version;
pub mod worker;
