//! Stops a process that has been put back in time along with its virtual machine.

use std::path::Path;
use std::sync::Arc;

use onetrip_protocol::node::Told;
use onetrip_storage::Disk;
use onetrip_transport::{Endpoint, generation};
use parking_lot::Mutex;

use super::fail_stop::FailStop;

/// A machine may also be loaded from a snapshot that lacks nothing, as when it wakes from
/// hibernation, and all nodes may be at once. So this only restarts the node, which then has its
/// disk checked as after any crash.
pub fn heed_hypervisor(fail_stop: Arc<FailStop>) {
    let restart = move || fail_stop.restart("this machine was loaded from a snapshot");
    match generation::watch(Path::new(generation::DEVICE), restart) {
        Ok(true) => tracing::info!("this node restarts if its machine is loaded from a snapshot"),
        Ok(false) => {}
        Err(error) => tracing::warn!(
            %error,
            "cannot read {}, which tells when this machine is loaded from a snapshot; install \
             deploy/90-onetrip.rules",
            generation::DEVICE
        ),
    }
}

/// Returns what the peers' receipts are checked against. Each heartbeat must be noted in it.
pub fn heed_peers(
    endpoint: &Endpoint,
    disk: Arc<Disk>,
    fail_stop: Arc<FailStop>,
) -> Arc<Mutex<Told>> {
    let told = Arc::new(Mutex::new(Told::new(endpoint.identity().boot, disk.lsn())));
    let checked = told.clone();
    endpoint.receipts().check_with(move |from, receipt| {
        if checked.lock().is_contradicted_by(from, receipt, disk.lsn()) {
            fail_stop.set_aside(format_args!(
                "this machine was reverted with its memory: node {from} has heard more from this \
                 node than its process remembers"
            ));
        }
    });
    told
}
