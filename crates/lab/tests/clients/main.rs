//! What clients see of a running cluster.

mod batch;
mod batch_groups;
mod budgets;
mod buffers;
mod caching;
#[path = "../common/mod.rs"]
mod common;
mod differential;
mod every_verb;
mod failed_exec;
mod fan_out;
mod functions;
mod gateway;
mod held_sends;
mod libraries;
mod library;
mod long_requests;
mod monitoring;
mod overload;
mod repeats;
mod security;
mod slots;
#[path = "../common/starvation.rs"]
mod starvation;
mod watch_turns;
mod wire;

use std::ops::Deref;
use std::path::Path;

use onetrip_lab::{Lab, Node, UpOptions};

use crate::common::TestLab;

struct Cluster(TestLab);

impl Cluster {
    fn start(topology: &str, change: impl FnOnce(UpOptions) -> UpOptions) -> Cluster {
        Cluster::start_in(&std::env::temp_dir(), topology, change)
    }

    fn start_in(
        parent: &Path,
        topology: &str,
        change: impl FnOnce(UpOptions) -> UpOptions,
    ) -> Cluster {
        Cluster(TestLab::start(parent, |options| {
            change(UpOptions { topology: Some(topology.into()), ..options.set("io_threads", 2) })
        }))
    }

    fn node(&self, position: usize) -> Node {
        self.cluster().unwrap().nodes.remove(position)
    }
}

impl Deref for Cluster {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.0
    }
}
