//! What a program says about its cluster.

use std::path::PathBuf;

use onetrip_dial::Secret;

/// How to reach a cluster.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Redis addresses of some nodes, tried in order. The rest are learned.
    pub seeds: Vec<String>,
    /// Where this program runs. It uses the nodes of that region while any of them is up. If unset,
    /// it is taken to be in the region of the first seed that answers.
    pub region: Option<String>,
    /// A user's name and password.
    pub login: Option<(String, Secret)>,
    /// The PEM file of the cluster's certificate authority. Turns TLS on.
    pub tls_ca: Option<PathBuf>,
    /// Timeouts, and bounds on the commands under way. The life of tokens is the cluster's.
    pub settings: ClientSettings,
}

impl Options {
    /// Connects through these Redis addresses, with no login, no TLS and the default settings.
    pub fn new(seeds: impl IntoIterator<Item = impl Into<String>>) -> Options {
        Options { seeds: seeds.into_iter().map(Into::into).collect(), ..Options::default() }
    }
}

/// The settings of one client. Bounds are for one shard.
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// The longest pause before a repeat. The first pauses are shorter, and an overloaded node may
    /// ask for longer ones.
    pub retry_after_us: u64,
    /// The caller is told of failure this long after its call. It should be well above the
    /// cluster's `request_timeout_ms`, which pipelined writes wait out after a node has failed.
    pub give_up_after_us: u64,
    /// The most commands that may be under way. Any more are refused unsent.
    pub max_pending: usize,
    /// The same bound, in bytes.
    pub max_pending_bytes: usize,
}

impl Default for ClientSettings {
    fn default() -> ClientSettings {
        ClientSettings {
            retry_after_us: 700_000,
            give_up_after_us: 30_000_000,
            max_pending: 32_768,
            max_pending_bytes: 16 << 20,
        }
    }
}
