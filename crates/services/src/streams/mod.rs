//! [Reads that wait](onetrip_commands::stream_reads) for a stream's entries.
//!
//! Invariant: every answer is that of an ordinary read at the leader. All else here only decides
//! when a read is tried again, so a lost or a false signal costs time and never an entry.
//!
//! - [`readers`] takes a read from its first try to its answer, on its caller's node.
//! - The [`lobby`] of that node wakes it when its stream has grown.
//! - The lobby hears of that from the [`lookout`] of the node with this region's replica.

mod lobby;
mod lookout;
mod readers;

pub(crate) use self::lookout::Lookout;
pub use self::readers::{ReadRequest, Readers};
