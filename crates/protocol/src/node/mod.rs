//! One node's dealings with the others: everything that is not about a single shard.
//!
//! Nodes exchange [`Heartbeat`]s and nothing else. From them a node learns:
//! - whether its empty disk is the start of a cluster or the loss of one copy (`founding`);
//! - whether its disk is an old copy that must not be used (`disks`);
//! - the newest [`ClusterMap`], and so which replicas to create (`reconcile`);
//! - who is up or leaving, and how far apart the regions are (`peer`, `distances`).
//!
//! The host carries out each [`Action`] before it starts the next.

mod disks;
mod distances;
mod founding;
mod io;
mod machine;
mod map;
mod peer;
mod reconcile;
#[cfg(test)]
mod tests;

pub use disks::{Boot, BootId, DiskId};
pub use founding::Charter;
pub use io::{Action, Heartbeat, Holding, NodeSettings, Phase, Record};
pub use machine::Node;
pub use map::{ClusterId, ClusterMap, MapChange, MapError, Member, MemberState};
