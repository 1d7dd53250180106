//! Reads of bounded age, which the replicas of the caller's own region answer.
//!
//! - [`checkpoints`] runs where the replicas are. It asks each shard's leader where its log ends,
//!   and freezes the replica's cells once it has committed that far.
//! - [`freshness`] is what the caller's node has learned from that, by its own clock alone.
//! - [`reads`] sends a read to the checkpoints that are fresh enough.

mod checkpoints;
mod freshness;
mod reads;
mod view;

pub(crate) use self::checkpoints::Checkpoints;
pub use self::reads::StaleReads;
