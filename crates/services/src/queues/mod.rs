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
//! - [`waiters`] takes a pop from its first try to its answer, on its caller's node. The connection
//!   takes part through its [`caller`].
//! - While it waits in its keys' [lines](onetrip_commands::turn), it is [`attending`] at the nodes
//!   of their shards, and [`following`] its token.
//! - Those nodes' [`ushers`] call it when its turn has come.
//! - What it may have to put back is among its node's [`debts`].

mod attending;
mod caller;
mod debts;
mod following;
mod insisting;
mod unlisted;
mod ushers;
mod waiters;

pub(crate) use self::caller::Caller;
pub use self::caller::{Handover, PopEvent, PopRequest, PopToken};
pub(crate) use self::debts::keep_inquiring;
pub(crate) use self::insisting::run_relayed;
pub(crate) use self::unlisted::Queues;
pub(crate) use self::ushers::Ushers;
pub use self::waiters::Waiters;
pub(crate) use self::waiters::{RETRY_AFTER, final_reply};
