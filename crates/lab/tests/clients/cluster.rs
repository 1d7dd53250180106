//! A test's own cluster.

use std::ops::Deref;
use std::path::Path;

use onetrip_lab::{Lab, Node, Proxy, UpOptions};

use crate::common::TestLab;

pub struct Cluster(TestLab);

impl Cluster {
    pub fn start(topology: &str, change: impl FnOnce(UpOptions) -> UpOptions) -> Cluster {
        Cluster::start_in(&std::env::temp_dir(), topology, change)
    }

    pub fn start_in(
        parent: &Path,
        topology: &str,
        change: impl FnOnce(UpOptions) -> UpOptions,
    ) -> Cluster {
        Cluster(TestLab::start(parent, |options| {
            change(UpOptions { topology: Some(topology.into()), ..options.set("io_threads", 2) })
        }))
    }

    /// One for the first region.
    pub fn proxy(&self) -> Proxy {
        let log = self.dir().join("proxy.log");
        Proxy::for_region(&self.cluster().unwrap(), &self.node(0).region, &log).unwrap()
    }

    pub fn node(&self, position: usize) -> Node {
        self.cluster().unwrap().nodes.remove(position)
    }
}

/// For a test whose subject is not the timeout, so that it asserts no speed.
pub fn patient(options: UpOptions) -> UpOptions {
    options.set("request_timeout_ms", 50_000)
}

impl Deref for Cluster {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.0
    }
}
