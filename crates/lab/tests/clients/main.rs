//! What clients see of a running cluster, on the Redis port and on the native one.

mod budgets;
mod differential;
mod gateway;
mod monitoring;
mod native;
mod security;
mod slots;
mod wire;

use std::ops::Deref;

use onetrip_lab::{Lab, Node, UpOptions};

/// A lab in a temporary folder.
struct Cluster {
    // Dropped in this order: the processes stop before their folder goes.
    lab: Lab,
    _dir: tempfile::TempDir,
}

impl Cluster {
    fn start(topology: &str, change: impl FnOnce(UpOptions) -> UpOptions) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        let options =
            UpOptions::new(dir.path()).set("shards", 4).set("workers", 1).set("io_threads", 2);
        let lab =
            Lab::start(&change(UpOptions { topology: Some(topology.into()), ..options })).unwrap();
        Cluster { lab, _dir: dir }
    }

    fn node(&self, position: usize) -> Node {
        self.cluster().unwrap().nodes.remove(position)
    }
}

impl Deref for Cluster {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}
