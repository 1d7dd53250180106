//! Refusing a config before it can do harm, in words that say what to change.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, bail, ensure};
use onetrip_protocol::ids::MAX_REGIONS;

use super::ClusterSettings;
use super::file::{Config, comma_list};
use super::quoting::unknown_word;

pub fn check_name(name: &str) -> anyhow::Result<()> {
    let allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
    ensure!(
        (1..=63).contains(&name.len()) && name.chars().all(allowed),
        "that is not a valid name: use 1 to 63 letters, digits, dots, dashes and underscores"
    );
    Ok(())
}

pub fn check_address(address: &str) -> anyhow::Result<()> {
    ensure!(!address.contains('@'), "an address has no `@`: write it as host:port");
    let valid = |(host, port): (&str, &str)| {
        !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0)
    };
    ensure!(
        address.rsplit_once(':').is_some_and(valid),
        "that is not an address: write it as host:port"
    );
    Ok(())
}

fn check_distinct<T: PartialEq + Display>(
    what: &str,
    items: impl IntoIterator<Item = T>,
) -> anyhow::Result<()> {
    let items: Vec<T> = items.into_iter().collect();
    match items.iter().enumerate().find(|(position, item)| items[..*position].contains(item)) {
        Some((_, item)) => bail!("the {what} {item} appears twice; each must be different"),
        None => Ok(()),
    }
}

pub(super) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> anyhow::Result<()> {
    match value {
        Some(value) if !range.contains(&value) => {
            bail!("`{key}` is {value}, but must be from {} to {}", range.start(), range.end())
        }
        _ => Ok(()),
    }
}

pub(super) fn check(config: &Config) -> anyhow::Result<()> {
    ensure!(
        !config.name.is_empty(),
        "`name` is missing: give this node a name, such as \"us-east-1\""
    );
    check_name(&config.name).context("in `name`")?;
    ensure!(
        !config.data_dir.as_os_str().is_empty(),
        "`data_dir` is missing: name a folder for this node's data"
    );
    check_distinct("listen address", [config.resp_listen, config.peer_listen, config.http_listen])?;
    config
        .resp_advertise
        .as_deref()
        .map_or(Ok(()), check_address)
        .context("in `resp_advertise`")?;
    check_cluster(config)?;
    ensure!(
        !config.bootstrap_unasked || config.bootstrap_before > 0,
        "`bootstrap_unasked` needs `bootstrap_before`, or else every start on empty disks would \
         create a cluster"
    );
    check_security(config)?;
    check_range("shards", config.shards, 1..=4096)?;
    check_range("election_timeout_ms", Some(config.election_timeout_ms), 200..=60_000)?;
    check_range("batch_interval_us", Some(config.batch_interval_us), 0..=20_000)?;
    ClusterSettings::default().with(&config.stated().settings, &config.regions)?;
    check_range("max_connections", Some(config.max_connections), 1..=1_000_000)?;
    check_range("memory_mb", config.memory_mb, 64..=1 << 24)?;
    check_range("feed_log_mb", config.feed_log_mb, 1..=1 << 24)?;
    check_range("log_mb", config.log_mb, 16..=1 << 24)?;
    check_range("erase_within_s", config.erase_within_s, 30..=366 * 86_400)?;
    check_range("workers", config.workers, 1..=256)?;
    check_range("io_threads", config.io_threads, 1..=256)?;
    check_range("store_mb_per_s", config.store_mb_per_s, 1..=100_000)?;
    check_range("moves_at_once", Some(config.moves_at_once), 1..=64)?;
    check_range("snapshot_mb_per_s", Some(config.snapshot_mb_per_s), 1..=100_000)?;
    ensure!(
        config.log_level.parse::<tracing::Level>().is_ok(),
        "`log_level` must be error, warn, info, debug or trace"
    );
    Ok(())
}

fn check_cluster(config: &Config) -> anyhow::Result<()> {
    let count = config.regions.len();
    ensure!(
        count % 2 == 1 && count <= MAX_REGIONS,
        "`regions` lists {count}, but must list 1, 3, 5 or 7: an even number survives no more \
         failures than one fewer"
    );
    check_distinct("region", &config.regions)?;
    let known = |region: &str, place: &str| {
        let regions = config.regions.join(", ");
        let word = || unknown_word(region, config.regions.iter().map(String::as_str));
        config
            .region_named(region)
            .with_context(|| format!("{place} names {:?}, but `regions` has {regions}", word()))
    };
    for (position, region) in config.regions.iter().enumerate() {
        check_name(region).context("in `regions`")?;
        ensure!(
            config.nodes.iter().any(|node| node.region == *region),
            "entry {} of `regions` has no node: add a [[nodes]] entry for it",
            position + 1
        );
    }
    ensure!(config.nodes.len() <= 1024, "[[nodes]] lists more than 1024 nodes");
    for node in &config.nodes {
        check_name(&node.name).context("in [[nodes]]")?;
        node.place.as_deref().map_or(Ok(()), check_name).context("in `place`")?;
        check_address(&node.peer).with_context(|| format!("in `peer` of node {}", node.name))?;
        known(&node.region, &format!("node {}", node.name))?;
    }
    check_distinct("node name", config.nodes.iter().map(|node| &node.name))?;
    check_distinct("peer address", config.nodes.iter().map(|node| &node.peer))?;
    comma_list(&config.join).try_for_each(check_address).context("in `join`")?;
    match (config.nodes.iter().find(|node| node.name == config.name), &config.region) {
        (Some(node), Some(region)) if node.region != *region => {
            bail!("`region` differs from [[nodes]], which puts {} in {}", node.name, node.region)
        }
        (Some(_), _) => Ok(()),
        // The cluster may have gained that region or place since it began.
        (None, Some(region)) => check_name(region).context("in `region`"),
        (None, None) => bail!(
            "this node is not in [[nodes]]. Correct its `name` or, if it is being added to a \
             running cluster, set its `region`"
        ),
    }
}

const SHORTEST_CLUSTER_SECRET: usize = 16;

fn check_security(config: &Config) -> anyhow::Result<()> {
    let tls_files = [&config.tls_ca, &config.tls_cert, &config.tls_key].map(Option::is_some);
    ensure!(
        tls_files == [true; 3] || tls_files == [false; 3],
        "`tls_ca`, `tls_cert` and `tls_key` go together: set all three, or none"
    );
    check_distinct("user", config.users.iter().map(|user| &user.name))?;
    ensure!(
        config
            .cluster_secret
            .as_ref()
            .is_none_or(|secret| secret.expose().len() >= SHORTEST_CLUSTER_SECRET),
        "`cluster_secret` must have at least {SHORTEST_CLUSTER_SECRET} characters"
    );
    // With credentials the cluster may have users of its own, and only its map can tell.
    if config.has_peer_credentials() { Ok(()) } else { config.check_suits(&config.users) }
}
