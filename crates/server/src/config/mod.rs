//! A node's configuration file. `docs/configuration.md` explains every setting.
//!
//! A [`Config`] is checked completely as it is read, so the rest of the server may rely on it: that
//! is what `expect("validated")` refers to.

mod cluster;
mod file;
mod quoting;
mod resources;
mod security;
mod settings;
#[cfg(test)]
mod tests;
mod validate;
mod variables;
mod versions;

use std::path::Path;

use anyhow::Context;
pub use cluster::{ClusterConfig, ClusterSettings, Stated, Values};
pub use file::{BootstrapNode, Config, LogFormat, default_shards};
pub use resources::{ReplicaBudgets, Resources};
pub use settings::RetentionSettings;
pub use validate::{check_address, check_name};
pub use versions::Versions;

/// The region of a node whose file names none.
const LONE_REGION: &str = "local";

impl Config {
    /// Relative paths in the file are taken from the file's own folder, or from the working folder
    /// if it is given as a descriptor, as by `<(command)`.
    pub fn load(path: &Path) -> anyhow::Result<Config> {
        let text = onetrip_transport::read_text_file(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let mut config = Config::parse(&text)
            .with_context(|| format!("{} is not a valid config", path.display()))?;
        // Notes are kept beside the config if that is possible, and /dev is no place for them.
        let path = if path == "/dev/stdin" { Path::new("/dev/fd/0") } else { path };
        let is_real = |folder: &&Path| *folder != "/dev/fd" && *folder != "/proc/self/fd";
        let folder = path.parent().filter(is_real).unwrap_or(Path::new(""));
        config.path = path.into();
        let tls_files =
            [&mut config.tls_ca, &mut config.tls_cert, &mut config.tls_key].into_iter().flatten();
        for relative in tls_files.chain([&mut config.data_dir]) {
            *relative = folder.join(&relative);
        }
        config.has_had_cluster = config.places_beside("cluster").iter().any(|note| note.exists());
        Ok(config)
    }

    pub fn parse(text: &str) -> anyhow::Result<Config> {
        // The parser's own message quotes the line, which may hold a secret.
        let mut config: Config = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
            anyhow::anyhow!("line {line}: {}", quoting::without_the_value(error.message()))
        })?;
        let name = variables::expand(&config.name).map_err(anyhow::Error::msg);
        let name = name.context("in `name`")?;
        config.is_shared = std::mem::replace(&mut config.name, name) != config.name;
        if config.nodes.is_empty() && config.regions.len() <= 1 {
            let region =
                config.regions.first().or(config.region.as_ref()).map_or(LONE_REGION, |name| name);
            let (name, peer) = (config.name.clone(), config.peer_listen.to_string());
            config.nodes.push(BootstrapNode { name, region: region.into(), place: None, peer });
            config.regions = vec![config.nodes[0].region.clone()];
            config.is_standalone = true;
        }
        validate::check(&config)?;
        Ok(config)
    }
}
