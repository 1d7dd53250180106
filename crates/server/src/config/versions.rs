//! What the cluster map says of versions. See [`onetrip_protocol::version`].

use onetrip_protocol::node::ConfigText;
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    /// A node that has saved this refuses older programs, as its peers and on its folder.
    pub required: Version,
    /// Invariant: it rises only to what every node has already saved as `required`.
    pub active: Version,
}

impl Versions {
    pub const NEWEST: Versions = Versions { required: Version::NEWEST, active: Version::NEWEST };

    /// Only the text can tell, since that version is read as 0.4.
    pub fn allow_0_3(config: &ConfigText) -> bool {
        let config: serde_json::Value = serde_json::from_str(&config.0).unwrap_or_default();
        config["versions"]["active"].as_str().is_none_or(|version| version == "0.3")
    }
}
