//! How keys are kept in cells.
//!
//! ```text
//! 0x10 tag                    the protocol's: where the tag is at home
//! 0x10 tag key                the key's header: type, expiry, watch mark, lock, and a string's value
//! 0x10 tag key 0x01 field     one field of a hash
//! 0x20 time key               the expiry index
//! 0x21 bucket                 the ledger of unfinished transactions
//! ```
//!
//! Every cell written is written on five replicas, so the layout is chosen to write few: one for a
//! string, and mostly one for a hash field.

pub mod expiry;
mod hash;
mod header;
pub mod layout;
mod slot;

pub use hash::Fields;
pub use header::{Header, Value};
pub use slot::{Slot, wrong_type};
