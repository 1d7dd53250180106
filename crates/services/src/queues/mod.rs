//! Blocking pops.
//!
//! Each is under a token, the caller's or one that its gateway draws. A pop that finds nothing
//! leaves the token unused. So any node may run it any number of times, and it takes at most one
//! element, which any later run is answered with.
//!
//! Invariant: a waiter's pop runs only after its caller was found to be there, which was after the
//! element had come. What it takes is written to that caller's socket, kept for a repeat, or put
//! back.
//!
//! - [`waiters`] is the caller's side. It runs the pop once, has it [`waiting`] in line at its
//!   keys' [`leaders`], and ends it. The connection takes part through its [`caller`]. It answers
//!   nil without another try only if it has kept [`contact`].
//! - [`serving`] runs beside each shard's leader. It watches the log for elements, offers them to
//!   those whose turn it is in their [`queue`], and runs the pops of those that accept their
//!   [`offers`]. The shard's other nodes keep [`standbys`] for them.

mod caller;
mod contact;
mod insisting;
mod leaders;
mod offers;
mod queue;
mod serving;
mod standbys;
mod waiters;
mod waiting;

pub use self::caller::{Handover, PopEvent, PopRequest, PopToken};
pub(crate) use self::insisting::run_relayed;
pub(crate) use self::serving::Queues;
pub use self::waiters::Waiters;
