//! A cluster on this machine.
//!
//! `onetrip-lab up` runs a supervisor, which owns one server process and one delay proxy for each
//! node, and takes faults on a Unix socket in the lab's folder. [`Lab`] drives all that from Rust.

mod config;
mod control;
mod disk;
mod fault;
mod handle;
mod layout;
mod member;
mod ports;
mod proxy;
pub(crate) mod security;
mod supervisor;
mod up;

pub use config::parse_settings;
pub use control::{apply, link_stats};
pub use fault::{Fault, Slowness};
pub use handle::Lab;
pub use layout::UpOptions;
pub use member::ENDED_BY_ITSELF;
pub use ports::Claim;
pub use proxy::Proxy;
pub use up::{print_addresses, up};
