//! What the cluster map says of versions. See [`onetrip_protocol::version`].

use onetrip_protocol::node::{ClusterMap, ConfigText};
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};

use super::ClusterConfig;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    /// A node that has saved this refuses older programs, as its peers and on its folder.
    pub required: Version,
    /// Invariant: it rises only to what every node has already saved as `required`.
    pub active: Version,
}

impl Versions {
    pub const NEWEST: Versions = Versions { required: Version::NEWEST, active: Version::NEWEST };

    /// Whether a release before 0.5.0 could still run with this map. Only the text can tell, since
    /// those versions are read as 0.5.
    pub fn allow_earlier_releases(map: &ClusterMap) -> bool {
        Versions::is_of_earlier_release(&map.config)
    }

    pub fn is_of_earlier_release(text: &ConfigText) -> bool {
        let config: serde_json::Value = serde_json::from_str(&text.0).unwrap_or_default();
        config["versions"]["active"]
            .as_str()
            .is_none_or(|version| ["0.3", "0.4"].contains(&version))
    }

    /// With such a map, a node of 0.5.0 would speak as 0.4.0, which this program no longer does.
    pub fn required_of_peers(map: Option<&ClusterMap>) -> Version {
        match map.is_some_and(Versions::allow_earlier_releases) {
            true => Version::NEWEST,
            false => ClusterConfig::versions_in(map).required,
        }
    }
}
