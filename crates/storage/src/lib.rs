//! A node's data folder: one write-ahead log and one store, shared by all its replicas.
//!
//! ```text
//! FORMAT    the version of this layout, written last when the folder is made
//! DAMAGED   why the folder can't be trusted, if damage was ever found
//! log/      raft-engine: entries, votes, witness records, the list of replicas, the node's values
//! store/    RocksDB, its own log off: the cells of each replica, under a prefix
//! ```
//!
//! The log is the authority. The store lags behind it, and is brought up to date after a crash by
//! replaying entries. Cells that the log does not name are garbage, which is what makes creating,
//! replacing and removing a replica atomic: each is one record in the log.
//!
//! A *cell* is one key-value pair of the store. A Redis key takes one or more of them. [`Disk`] is
//! the way in, and [`StorageError`] says what a node must do when it fails.

#![warn(missing_docs)]

mod alarm;
mod background;
mod delete_scheduler;
mod disk;
pub mod durable;
mod error;
mod folder;
mod log;
mod originals;
mod scratch;
mod settings;
mod space;
mod stats;
mod stopped;
mod store;
mod temporary;
mod vetting;
mod watchdog;

pub use alarm::OnFailure;
pub use disk::{Disk, NewReplica, SavedReplica};
pub use error::StorageError;
pub use folder::{FORMAT_VERSION, format};
pub use log::{Holds, LogPage, ShardSave};
pub use scratch::{Pair, Scratch};
pub use settings::DiskSettings;
pub use space::{Capacity, Fullness};
pub use stats::DiskStats;
pub use stopped::StoppedDisk;
pub use store::{CellsId, CellsView, Frozen, Kept, Progress, Staged, TrialStore, Watcher};
pub use temporary::delete_temporary_dirs_and;
pub use watchdog::Stopwatch;
