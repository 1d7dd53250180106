//! Which nodes a lab has, on which ports, with which settings.

use std::path::PathBuf;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct UpOptions {
    /// The folder for configs, logs and data. An existing one resumes
    #[arg(long)]
    pub dir: PathBuf,
    /// A topology file, or the name of one in topologies/ [default: five-regions]
    #[arg(long, value_name = "FILE")]
    pub topology: Option<PathBuf>,
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=50))]
    pub nodes_per_region: Option<u16>,
    /// Node i (from 0) takes the four ports from P + 4i: Redis, HTTP, peers, and its delay proxy.
    /// 0 picks a free range [default: 7001]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,
    /// Overrides a server setting on every node
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

impl UpOptions {
    /// Five regions of one node each, on ports that nothing else uses.
    pub fn new(dir: impl Into<PathBuf>) -> UpOptions {
        UpOptions { dir: dir.into(), base_port: Some(0), ..UpOptions::default() }
    }

    pub fn set(mut self, key: &str, value: impl std::fmt::Display) -> UpOptions {
        self.set.push(format!("{key}={value}"));
        self
    }
}
