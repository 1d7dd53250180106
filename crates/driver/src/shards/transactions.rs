//! The coordinator of commands that span shards, behind its lock.

use std::sync::atomic::{AtomicBool, Ordering};

use onetrip_commands::Command;
use onetrip_protocol::ids::ClientId;
use onetrip_protocol::settings::ClientSettings;
use onetrip_protocol::transaction::Coordinator;
use parking_lot::Mutex;

use super::waiter::Waiter;

pub(super) struct Transactions {
    /// With the latest time that it has seen.
    pub coordinator: Mutex<(Coordinator<Waiter>, u64)>,
    /// Lets plain commands skip the lock while there are no transactions to stay behind.
    pub has_requests: AtomicBool,
}

impl Transactions {
    pub fn new(client: ClientId, shards: u16, settings: &ClientSettings) -> Transactions {
        let coordinator = Coordinator::new(client, shards, settings.clone());
        Transactions {
            coordinator: Mutex::new((coordinator, 0)),
            has_requests: AtomicBool::new(false),
        }
    }

    pub fn is_ahead_of(&self, stream: u64, command: &Command) -> bool {
        self.has_requests.load(Ordering::Acquire)
            && self.coordinator.lock().0.is_ahead_of(stream, command)
    }

    pub fn pending(&self) -> usize {
        self.coordinator.lock().0.pending()
    }
}
