//! A node's data folder: one write-ahead log and one store, shared by all its replicas.
//!
//! ```text
//! FORMAT    the version of this layout, written last when the folder is made
//! DAMAGED   why the folder can't be trusted, if damage was ever found
//! log/      raft-engine: entries, votes, witness records, which replicas exist, the node's own values
//! store/    RocksDB, its own log off: the cells of each replica, under a prefix
//! ```
//!
//! The log is the authority. The store lags behind it, and is brought up to date after a crash by
//! replaying entries. Cells that the log does not name are garbage, which is what makes creating,
//! replacing and removing a replica atomic: each is one record in the log.

mod chore;
mod disk;
mod error;
mod folder;
mod log;
mod settings;
mod shredder;
mod stats;
mod store;

pub use disk::{Disk, NewReplica, SavedReplica};
pub use error::{OnFailure, StorageError};
pub use log::ShardSave;
pub use settings::DiskSettings;
pub use stats::DiskStats;
pub use store::{CellsId, CellsView, Frozen, Progress, Staged, Watcher};
