//! The Rust client. It speaks to the nodes' Redis ports.
//!
//! A command goes to the node of this region that holds its key. It goes under BATCH, and the
//! client repeats it, through another node if need be, until it is answered. So a failover never
//! applies a command twice.
//!
//! ```no_run
//! use onetrip_client::{Client, Options, Reply};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(Options::new(["10.0.0.1:7001", "10.0.0.2:7001"])).await?;
//! let ada = client.pipeline();
//!
//! // Both are sent now, and take effect in this order.
//! let reward = ada.once("quest-17", &["INCRBY", "{ada}:gold", "100"]);
//! let balance = ada.call(&["GET", "{ada}:gold"]);
//! assert_eq!(reward.await?, Reply::Int(100));
//! assert_eq!(balance.await?, Reply::bulk("100"));
//! # Ok(())
//! # }
//! ```
//!
//! `examples/shop.rs` has a wallet, an inventory and a purchase that is safe to retry.
//!
//! # When a command fails
//!
//! The error speaks of all the sends that the client has made for that one call.
//!
//! | [`Error`] | Applied? | What to do |
//! |---|---|---|
//! | `TryAgain` | No, and never will be | Send it again, after a pause |
//! | `Unknown` | Perhaps | Repeat it with the same [`Pipeline::once`] token |
//! | `Invalid` | No | Fix the command |
//! | `Failed` | It ran, to an error such as `WRONGTYPE` | As with Redis |
//!
//! A client belongs to one cluster. If the nodes are wiped and a backup is restored, they are
//! another, and every command is `Invalid` with a message that says so. Connect a new client then.

#![warn(missing_docs)]

mod call;
mod client;
mod error;
mod options;
mod pipeline;
mod reply;
mod router;

pub use client::Client;
pub use error::{ConnectError, Error};
pub use onetrip_dial::Secret;
pub use options::{ClientSettings, Options};
pub use pipeline::{Answer, Pipeline};
pub use reply::Reply;
