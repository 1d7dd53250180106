//! Redis commands as pure functions of their keys.
//!
//! A shard's state is an ordered map of *cells*. A [`Command`] reads cells and yields a reply and
//! [`Effects`]; it changes nothing itself. The leader logs those effects, so only recovery ever runs
//! a command twice, and then it must give the same reply: none depends on a clock, a random source,
//! or anything that an earlier command left in the interpreter. `pace` has the one exception.

mod cells;
mod command;
mod executor;
mod glob;
mod key;
mod keyspace;
pub mod limits;
mod lua;
mod meter;
mod op;
mod ops;
mod pace;
mod program;
mod reply;
mod request;
pub mod restore;
mod scan;
mod table;
mod text;
pub mod transaction;
mod wire;

pub use cells::{Cell, Cells, Effects, tag_cell};
pub use command::{Command, Moment, Once, Placement, Watch};
pub use executor::{Executor, Outcome, Postponed, Sweep, Version};
pub use key::{Key, shard_of_tag};
pub use op::Op;
pub use reply::Reply;
pub use scan::{Scan, ScanPage};
pub use table::{COMMANDS, Spec};
pub use text::{parse_integer, sha1_hex};
