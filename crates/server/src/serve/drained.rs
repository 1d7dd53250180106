//! The note that this node has been drained.
//!
//! A node that was removed may be emptied and started again. Peers with old maps would take it
//! back, and it would say that its voters are lost, although their successors remember all that
//! they did. So it notes the map's version outside its data folder, and joins by no older map.

use std::fs;

use onetrip_protocol::node::{ClusterId, ClusterMap, MemberState};

use super::grown::{places, write_durably};
use crate::config::Config;

/// The cluster, and the version of a map in which this node was no longer active.
pub fn find(config: &Config) -> Option<(ClusterId, u64)> {
    places(config, "drained").iter().find_map(|note| parse(&fs::read_to_string(note).ok()?))
}

fn parse(text: &str) -> Option<(ClusterId, u64)> {
    let (cluster, version) = text.lines().next()?.split_once(' ')?;
    Some((ClusterId::from_str_radix(cluster, 16).ok()?, version.parse().ok()?))
}

/// Leaves the note, if the map calls for it.
pub fn note(config: &Config, map: &ClusterMap) {
    let is_drained =
        map.node_named(&config.name).is_some_and(|node| node.state != MemberState::Active);
    let is_noted = |(cluster, version)| cluster == map.cluster && version >= map.version;
    if !is_drained || find(config).is_some_and(is_noted) {
        return;
    }
    let text = format!(
        "{:016x} {}\nThis node was drained. The line above names its cluster and a version of the \
         map, and keeps\nit from joining by an older one. Keep this file as long as the config.\n",
        map.cluster, map.version
    );
    let [first, second] = places(config, "drained");
    if let Err(error) = write_durably(&first, &text).or_else(|_| write_durably(&second, &text)) {
        tracing::warn!(
            %error,
            "cannot write {}; once this node is removed, never start it with an empty folder",
            first.display()
        );
    }
}
