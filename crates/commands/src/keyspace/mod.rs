//! How keys are kept in cells.
//!
//! ```text
//! 0x10 tag                    the protocol's: where the tag is at home
//! 0x10 tag key                the key's header: type, expiry, watch mark, lock, loan,
//!                             line of waiters, and a string's value
//! 0x10 tag key gen field      one field of a hash; `gen` is 0x01 unless a large hash was
//!                             deleted there;
//!                             [sets, sorted sets](collection), [lists](list) and
//!                             [streams](stream) use fields too
//! 0x20 time key               the expiry index
//! 0x21 bucket                 the ledger of unfinished transactions
//! 0x23 age key                the timers of what must be kept for a while
//! 0x24 number                 a pack of ONCE tokens
//! 0x26                        the flush that is under way
//! 0x27 header                 a key that was used since that flush
//! 0x28 key                    the garbage index
//! 0x29                        the number of keys
//! 0x2f note                   never stored: tells the change feed what the effects after it mean
//! ```
//!
//! Every cell written is written on five replicas, so the layout is chosen to write few: one for a
//! string, and mostly one for a hash field.

pub mod collection;
pub mod expiry;
pub(crate) mod garbage;
mod hash;
mod header;
pub mod layout;
pub mod line;
pub mod list;
pub mod loan;
mod slot;
pub(crate) mod strays;
pub mod stream;
pub mod string;
pub mod timer;

pub use hash::Fields;
pub use header::{Census, Header, Value};
pub use slot::{Slot, wrong_type};
