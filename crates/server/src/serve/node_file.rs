//! Saves the node file on a thread of its own. A node whose disk hangs must go on sending
//! heartbeats, since they are how its peers learn of that.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use onetrip_protocol::node::Record;
use onetrip_storage::StorageError;
use parking_lot::Mutex;

use super::fail_stop::FailStop;
use super::folder::DataFolder;
use crate::config::ClusterConfig;
use crate::node::Server;

const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct NodeFileWriter {
    shared: Arc<Shared>,
    wake: mpsc::SyncSender<()>,
}

struct Shared {
    server: Arc<Server>,
    /// Held from taking a record until it is durable, so that an older one never replaces a newer.
    folder: Mutex<Arc<DataFolder>>,
    /// The newest record, until a save of it begins.
    unsaved: Mutex<Option<Record>>,
}

impl Shared {
    fn save_newest(&self) -> Result<(), StorageError> {
        let folder = self.folder.lock();
        let Some(record) = self.unsaved.lock().take() else { return Ok(()) };
        let required = ClusterConfig::versions_in(record.map()).required;
        if let Err(error) = folder.save(self.server.id, &record, required) {
            // It is put back, so that no caller takes it for saved.
            self.unsaved.lock().get_or_insert(record);
            return Err(StorageError::Io(format!("saving the node file: {error}")));
        }
        record.map().inspect(|map| self.server.note_saved(map));
        Ok(())
    }
}

impl NodeFileWriter {
    pub fn start(
        server: Arc<Server>,
        folder: Arc<DataFolder>,
        fail_stop: Arc<FailStop>,
    ) -> std::io::Result<NodeFileWriter> {
        let shared =
            Arc::new(Shared { server, folder: Mutex::new(folder), unsaved: Mutex::default() });
        let ((wake, woken), node_file) = (mpsc::sync_channel(1), shared.clone());
        std::thread::Builder::new().name("node-save".into()).spawn(move || {
            for () in woken {
                while let Err(error) = node_file.save_newest() {
                    // The old file is whole, and nobody waits for the new one.
                    if !error.is_for_lack_of_room() {
                        fail_stop.storage_failed(error);
                    }
                    std::thread::sleep(RETRY_AFTER);
                }
            }
        })?;
        Ok(NodeFileWriter { shared, wake })
    }

    /// Blocks until `record` is durable.
    pub fn save(&self, record: Record) -> Result<(), StorageError> {
        *self.shared.unsaved.lock() = Some(record);
        self.shared.save_newest()
    }

    /// Returns at once. If the disk is slow, a later record may be saved in this one's place.
    pub fn save_in_background(&self, record: Record) {
        *self.shared.unsaved.lock() = Some(record);
        // If it is full, the thread is about to wake anyway.
        let _ = self.wake.try_send(());
    }
}
