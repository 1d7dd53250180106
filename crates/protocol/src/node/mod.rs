//! What a node does that is not about a single shard. [`Node`] is the state machine.
//!
//! Nodes exchange [`Heartbeat`]s. From them a node learns:
//! - whether its empty disk is the start of a cluster or the loss of one copy (`bootstrap`);
//! - whether its disk is an old copy that must not be used (`disks`), or its whole machine is
//!   (`receipts`);
//! - what date a majority's clocks show (`dates`), and for how long it was frozen (`sleep`);
//! - the newest [`ClusterMap`], and so which replicas to create (`reconcile`);
//! - who is up, who can work and reach whom, and how far apart the regions are (`peer`, `monitor`,
//!   `load`, `distances`).
//!
//! Apart from that machine, [`Pulses`] tells sooner that a leader's node has fallen silent.
//!
//! The host carries out each [`Action`] before it starts the next.

mod bootstrap;
mod dates;
mod disks;
mod distances;
mod io;
mod load;
mod machine;
mod map;
mod monitor;
mod overflow;
mod peer;
mod pulses;
mod receipts;
mod reconcile;
mod released;
mod sleep;
#[cfg(test)]
mod tests;

pub use bootstrap::{BootstrapConfig, BootstrapRequest};
pub use disks::{Boot, BootId, DiskId, LostData};
pub use io::{Action, Heartbeat, Holding, NodeSettings, Phase, Record, Sample, Vitals};
pub use machine::{Bootstrap, Node, StopNote};
pub use map::{ClusterId, ClusterMap, ConfigText, MapChange, MapError, Member, MemberState};
pub use pulses::{PULSE_US, Pulse, Pulses, Suspicion};
pub use receipts::{Receipt, Told};
pub use released::RecordV4;
pub use sleep::{LongFreeze, PeerClock, Timestamp};
