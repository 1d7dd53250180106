//! What the cluster map says of versions. See [`onetrip_protocol::version`].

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
}
