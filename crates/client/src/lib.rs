//! The Rust client, which speaks to leaders and witnesses itself.
//!
//! A write goes to its shard's leader and to its witnesses at once, and is complete after one round
//! trip to the nearest majority unless it conflicts with another. The client retries under the same
//! request id until it is answered, so a failover never applies a command twice. Every node's Redis
//! gateway is built on this library.
//!
//! ```no_run
//! use onetrip_client::{Client, Options, Reply};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(Options::new(["10.0.0.1:9001", "10.0.0.2:9001"])).await?;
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
//! | [`Error`] | Applied? | What to do |
//! |---|---|---|
//! | `TryAgain` | No, and never will be | Send it again, after a pause |
//! | `Unknown` | Perhaps, or perhaps later | Repeat it with the same [`Pipeline::once`] token |
//! | `Invalid` | No | Fix the command |
//! | `Failed` | It ran, to an error such as `WRONGTYPE` | As with Redis |
//!
//! A client belongs to one cluster. If the nodes are wiped and a backup is restored, they are
//! another, and every command is `Invalid` with a message that says so. Connect a new client then.

pub use onetrip_driver::*;
