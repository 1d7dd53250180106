//! The cluster's active version, which says what a node may send and store.
//!
//! A program can run beside those of the release before it, and can be replaced by one of them. So
//! it writes only that release's forms, and gives every command that release's result, until the
//! operator raises the active version. That is done only once every node runs the new program, and
//! has marked its folder and its links so that the old program is refused.
//!
//! Nodes hear of the raise at different times, and one with an empty disk knows nothing of it until
//! it has the cluster map. So only writers ask for the active version. Readers accept every form.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use onetrip_commands::Release;
use serde::{Deserialize, Serialize};

/// The releases that share their forms and their commands' results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Version {
    /// That of release 0.5.0. A cluster of an earlier release has it too once this program runs,
    /// since those releases can neither run beside this one nor take a folder back from it.
    #[default]
    #[serde(rename = "0.5", alias = "0.4", alias = "0.3")]
    V0_5,
    /// That of release 0.7.0. A finalized cluster of 0.6.0 has it too once this program runs, for
    /// the same reason.
    #[serde(rename = "0.7", alias = "0.6")]
    V0_7,
}

impl Version {
    /// The oldest that this program can write.
    pub const OLDEST: Version = Version::V0_5;
    /// This program's own, with which a new cluster begins.
    pub const NEWEST: Version = Version::V0_7;

    /// Whether the program of a release, such as "0.5.1", is at least this new.
    pub fn is_known_to(self, release: &str) -> bool {
        let numbers = |text: &str| Vec::from_iter(text.split('.').map_while(|it| it.parse().ok()));
        let (theirs, ours): (Vec<u32>, _) = (numbers(release), numbers(&self.to_string()));
        theirs >= ours
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

/// The active version, as one process knows it. All the parts of that process hold clones of one.
///
/// It only rises. Another thread may raise it at any moment, so ask once for each thing written.
#[derive(Clone, Debug)]
pub struct ActiveVersion(Arc<AtomicU8>);

impl ActiveVersion {
    /// One that is shared with nothing yet.
    pub fn new(version: Version) -> ActiveVersion {
        ActiveVersion(Arc::new(AtomicU8::new(version as u8)))
    }

    /// Whether the forms that came with `version` may be sent and stored.
    #[inline]
    pub fn has(&self, version: Version) -> bool {
        self.0.load(Ordering::Acquire) >= version as u8
    }

    /// What it is now.
    pub fn get(&self) -> Version {
        if self.has(Version::NEWEST) { Version::NEWEST } else { Version::OLDEST }
    }

    /// The release whose results new requests are to have.
    pub fn release(&self) -> Release {
        match self.get() {
            Version::V0_5 => Release::V0_5,
            Version::V0_7 => Release::V0_7,
        }
    }

    /// Only the host calls this, once it has saved a cluster map that says so.
    pub fn raise_to(&self, version: Version) {
        self.0.fetch_max(version as u8, Ordering::AcqRel);
    }
}

#[cfg(test)]
mod tests {
    use super::Version;

    #[test]
    fn releases_are_compared_by_their_numbers() {
        for release in [env!("CARGO_PKG_VERSION"), "0.5.0", "0.5.1-rc1", "0.10.0", "1.0.0"] {
            assert!(Version::V0_5.is_known_to(release), "{release}");
        }
        assert!(!Version::V0_5.is_known_to("0.4.12") && !Version::V0_5.is_known_to(""));
    }
}
