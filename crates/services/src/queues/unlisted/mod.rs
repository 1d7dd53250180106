//! How pops wait until the upgrade from release 0.5.0 is finalized. No line lists them, so only
//! nodes' memories know of them. This folder goes when that release no longer runs beside ours.
//!
//! - The caller's node does the [`trying`], and has the pop [`waiting`] at its keys' [`leaders`].
//!   It answers nil without another try only if it has kept [`contact`].
//! - [`serving`] runs beside each shard's leader. It watches the log for elements, offers them to
//!   those whose turn it is in their [`queue`], and runs the pops of those that accept their
//!   [`offers`]. The shard's other nodes keep [`standbys`] for them.

mod contact;
mod leaders;
mod offers;
mod queue;
mod serving;
mod standbys;
mod trying;
mod waiting;

pub use self::contact::Unlisted;
pub use self::serving::Queues;
