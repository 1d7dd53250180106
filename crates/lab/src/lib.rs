//! The lab drives Onetrip from outside: it starts real processes, delays and breaks the links
//! between them, and speaks to them as any Redis client would. The server has no hooks for it.

pub mod bench;
pub mod check;
pub mod cluster;
pub mod demo;
pub mod experiment;
pub mod feed;
pub mod floor;
pub mod histogram;
pub mod local;
pub mod login;
pub mod poller;
pub mod process;
pub mod progress;
pub mod proxy;
pub mod resp;
pub mod status;
pub mod topology;
pub mod wan;

pub use cluster::{Cluster, Node, NodeState};
pub use local::{Fault, Lab, Proxy, Slowness, UpOptions};
pub use topology::Topology;
