//! Recovers the writes that completed on the fast path but are not in the new leader's log.
//!
//! Raft guarantees that a new leader has every committed entry. But a client believes a fast write
//! before its entry is committed, so the only copies that are left may be the witnesses' records.
//!
//! 1. [`records`] asks a majority of the witnesses what they hold, and [`fetching`] gets each
//!    request that may have reached its quorum. Every quorum overlaps every majority, so none is
//!    missed.
//! 2. [`backlog`] indexes those requests by key, so that a new request waits only for its own keys.
//! 3. [`replay`] runs them again and logs them. A witness refuses a write while it holds another
//!    session's on the same key, so only the order within a session matters.
//!
//! The leader then logs its barrier, and the witnesses drop the old records when that is committed.

mod backlog;
mod fetching;
mod records;
mod replay;
#[cfg(test)]
mod tests;

pub use self::records::Recovery;
pub use self::replay::Replay;
