//! The config file of each node.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

use super::layout::{Layout, Port};

/// Settings that say who and where a node is, which only the lab may choose.
const RESERVED: [&str; 8] =
    ["name", "region", "data_dir", "resp_listen", "peer_listen", "http_listen", "regions", "nodes"];

pub(super) fn split_assignment(text: &str) -> Result<(&str, &str)> {
    text.split_once('=')
        .filter(|(key, _)| !key.is_empty())
        .with_context(|| format!("{text:?} is not KEY=VALUE"))
}

/// Parses `--set` flags. A value that is not valid TOML, such as `us-east,eu`, is a string.
pub fn parse_settings(flags: &[String]) -> Result<Table> {
    let mut settings = Table::new();
    for flag in flags {
        let (key, text) = split_assignment(flag)?;
        ensure!(
            !RESERVED.contains(&key),
            "the lab chooses `{key}` itself, so --set cannot change it"
        );
        settings.insert(key.into(), text.parse().unwrap_or_else(|_| Value::from(text)));
    }
    Ok(settings)
}

pub(super) fn render(
    layout: &Layout,
    node: usize,
    data: &Path,
    settings: &Table,
) -> Result<String> {
    let address = |node, port| Value::from(layout.address(node, port).to_string());
    let bootstrap_node = |node| {
        Table::from_iter([
            ("name".into(), layout.name(node).into()),
            ("region".into(), layout.region_name(node).into()),
            ("peer".into(), address(node, Port::Proxy)),
        ])
    };
    let mut config = Table::from_iter([
        ("name".into(), layout.name(node).into()),
        ("data_dir".into(), data.to_string_lossy().as_ref().into()),
        ("resp_listen".into(), address(node, Port::Resp)),
        ("peer_listen".into(), address(node, Port::Peer)),
        ("http_listen".into(), address(node, Port::Http)),
        ("regions".into(), layout.topology.voters_names().into()),
        (
            "nodes".into(),
            (0..layout.bootstrap_nodes).map(bootstrap_node).collect::<Vec<_>>().into(),
        ),
    ]);
    if node >= layout.bootstrap_nodes {
        config.insert("region".into(), layout.region_name(node).into());
    }
    config.extend(settings.clone());
    Ok(toml::to_string(&config)?)
}
