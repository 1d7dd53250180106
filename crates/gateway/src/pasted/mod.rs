//! Functions as release 0.5.0 has them, with each library [pasted] into its calls. They serve until
//! the upgrade is finalized and the libraries have been moved into the shards.
//!
//! This folder and `session/pasted_calls.rs` go when no cluster can still be of that release.
//!
//! [pasted]: onetrip_commands::functions::pasted

mod copies;
mod moving;

pub use self::copies::{
    COPY_LIFE, LibrariesCopies, LibrariesCopy, change, outlast_earlier_calls, outlast_old_code,
};
pub use self::moving::{fetch_copy, finish_move, has_nothing_to_move, move_once_finalized};
