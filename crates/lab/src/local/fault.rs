//! What can be done to a running lab.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// Each fault is in force by the time that it has been applied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Subcommand)]
pub enum Fault {
    /// SIGKILL these nodes, all at once
    Kill {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// SIGTERM these nodes, and wait until they have handed off and exited
    Term {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Restart these nodes, and wait until they accept connections
    Start {
        #[arg(required = true)]
        nodes: Vec<String>,
        /// Adds to their environment, for this run only
        #[arg(long, value_name = "NAME=VALUE")]
        env: Vec<String>,
    },
    /// Have these nodes run another `onetrip` from their next start on
    Install {
        #[arg(required = true)]
        nodes: Vec<String>,
        #[arg(long, value_name = "PROGRAM", value_parser = crate::process::program_at)]
        server: PathBuf,
    },
    /// SIGSTOP these nodes
    Pause {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// SIGCONT these nodes
    Resume {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Kill these nodes and empty their data folders
    Wipe {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Start one more node in this region, ready for `onetrip node add` or `replace`
    Add { region: String },
    /// Cut these regions off from the others. Cuts add up until `heal`
    Cut {
        #[arg(required = true, value_delimiter = ',')]
        regions: Vec<String>,
        /// Lose only what these regions send; they still hear the others
        #[arg(long)]
        one_way: bool,
    },
    /// Cut only the link between these two regions
    CutLink {
        #[arg(required = true, value_delimiter = ',', value_name = "REGION,REGION")]
        regions: Vec<String>,
    },
    /// Make these nodes' writes and fsyncs block. Their processes run on
    HangDisk {
        #[arg(required = true)]
        nodes: Vec<String>,
    },
    /// Slow these nodes down, in place of any earlier `slow` of theirs
    Slow {
        #[arg(required = true)]
        nodes: Vec<String>,
        #[command(flatten)]
        slowness: Slowness,
    },
    /// Hold back log entries and snapshots; all else flows
    StallLog,
    /// End cuts, stalls, hangs and slowness
    Heal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[group(required = true)]
pub struct Slowness {
    /// Take this share of their cores' time, by stopping them for part of every 100 ms as a host's
    /// quota would
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=95))]
    pub cores: u32,
    /// Add this to every fsync
    #[arg(long, value_name = "MS", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=60_000))]
    pub fsync: u32,
    /// Delay what other nodes send them by this much more
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub link: u32,
}

fn owned(names: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    names.into_iter().map(|name| name.to_string()).collect()
}

impl Fault {
    pub fn kill(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Kill { nodes: owned(nodes) }
    }

    pub fn term(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Term { nodes: owned(nodes) }
    }

    pub fn start(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Start { nodes: owned(nodes), env: Vec::new() }
    }

    pub fn install(nodes: impl IntoIterator<Item = impl ToString>, server: &Path) -> Fault {
        Fault::Install { nodes: owned(nodes), server: server.into() }
    }

    pub fn pause(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Pause { nodes: owned(nodes) }
    }

    pub fn resume(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Resume { nodes: owned(nodes) }
    }

    pub fn wipe(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::Wipe { nodes: owned(nodes) }
    }

    pub fn hang_disk(nodes: impl IntoIterator<Item = impl ToString>) -> Fault {
        Fault::HangDisk { nodes: owned(nodes) }
    }

    pub fn cut_link(a: &str, b: &str) -> Fault {
        Fault::CutLink { regions: owned([a, b]) }
    }

    pub fn cut(regions: impl IntoIterator<Item = impl ToString>, one_way: bool) -> Fault {
        Fault::Cut { regions: owned(regions), one_way }
    }
}
