//! One copy of one shard.

mod io;
pub use io::*;
