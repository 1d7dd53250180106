//! Blocking pops.
//!
//! Each is under a token, the caller's or one that its gateway draws. A pop that finds nothing
//! leaves the token unused. So any node may run it any number of times, and it takes at most one
//! element, which any later run is answered with. Nothing else here bears on safety.
//!
//! - [`waiters`] is the caller's side. It runs the pop once, and then has the caller wait in line.
//! - [`serving`] runs beside each shard's leader. It watches the log for elements, and runs the
//!   pops of those whose turn it is in their [`queue`].

mod queue;
mod serving;
mod waiters;

pub(crate) use self::serving::Queues;
pub use self::waiters::Waiters;
