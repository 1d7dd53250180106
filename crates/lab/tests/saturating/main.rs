//! Tests that saturate their nodes on purpose.
//!
//! They have a program of their own, since cargo runs one program at a time, and few of them run at
//! once. Otherwise they would starve each other's nodes, and those of every other test.

#[allow(dead_code, reason = "these tests need no proxy")]
#[path = "../clients/cluster.rs"]
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod overload;
mod stalls;
#[allow(dead_code, reason = "these tests use only part of it")]
#[path = "../clients/wire.rs"]
mod wire;

use std::ops::Deref;

use onetrip_lab::UpOptions;
use parking_lot::{Condvar, Mutex};

/// Five busy nodes, their delay proxies and their clients can use about this many.
const CORES_A_TEST: usize = 8;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

/// One test's share of the machine.
struct Cores;

impl Cores {
    fn wait_for() -> Cores {
        let most = (std::thread::available_parallelism().unwrap().get() / CORES_A_TEST).max(1);
        let mut running = RUNNING.lock();
        ENDED.wait_while(&mut running, |running| *running >= most);
        *running += 1;
        Cores
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        ENDED.notify_one();
    }
}

/// A test must not hold two, or it could wait for itself.
struct Cluster {
    // Dropped in this order: the processes stop before the next test's start.
    cluster: cluster::Cluster,
    _cores: Cores,
}

impl Cluster {
    fn start(topology: &str, change: impl FnOnce(UpOptions) -> UpOptions) -> Cluster {
        let _cores = Cores::wait_for();
        Cluster { cluster: cluster::Cluster::start(topology, change), _cores }
    }
}

impl Deref for Cluster {
    type Target = cluster::Cluster;

    fn deref(&self) -> &cluster::Cluster {
        &self.cluster
    }
}
