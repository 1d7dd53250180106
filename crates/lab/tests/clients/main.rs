//! What clients see of a running cluster.

mod batch;
mod batch_groups;
mod budgets;
mod buffers;
mod caching;
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod differential;
mod every_verb;
mod failed_exec;
mod fan_out;
mod functions;
mod gates;
mod gateway;
mod held_sends;
mod libraries;
mod library;
mod long_requests;
mod monitoring;
mod proxy;
mod repeats;
mod security;
mod slots;
#[path = "../common/starvation.rs"]
mod starvation;
mod waiting;
mod watch_turns;
mod wire;

use crate::cluster::Cluster;
