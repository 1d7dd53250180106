//! What must outlive the data folder: that this config has had a cluster, and which passwords of
//! the configs it revoked.
//!
//! The note lies beside the config, since it corrects what that says. An old copy of it only knows
//! less, so it may be backed up and copied along with the config.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use onetrip_protocol::node::{ClusterId, ClusterMap};
use onetrip_storage::durable::replace_file;
use onetrip_transport::{PasswordHash, read_text_file};
use parking_lot::Mutex;

use crate::config::{ClusterConfig, Config};

/// The file holds this as JSON. Each list has the version of the map that it is from.
type Revoked = BTreeMap<ClusterId, (u64, Vec<PasswordHash>)>;

pub struct ClusterNote {
    /// The note is written to the first of these that takes it.
    places: [PathBuf; 2],
    /// Those that held a file that could not be read, each with what to tell the operator. Such a
    /// file is never replaced, since it may be the last record of a revocation.
    unreadable: BTreeMap<PathBuf, String>,
    revoked: Mutex<Revoked>,
}

impl ClusterNote {
    pub fn open(config: &Config) -> ClusterNote {
        let places = config.places_beside("cluster");
        let (mut lists, mut unreadable) = (Vec::new(), BTreeMap::new());
        let found = BTreeSet::from_iter(notes_beside(&config.path).chain(places.clone()));
        for place in found.iter().filter(|place| place.is_file()) {
            match read(place) {
                Ok(revoked) => lists.extend(revoked),
                Err(error) => {
                    let problem = format!(
                        "cannot read {}, which lists revoked passwords: {error}. No other \
                         cluster's backup can be restored until you copy it again, or delete it, \
                         and restart the node",
                        place.display()
                    );
                    unreadable.insert(place.clone(), problem);
                }
            }
        }
        // Of two lists for one cluster, the later replaces the earlier.
        lists.sort_by_key(|(_, (version, _))| *version);
        let mut revoked = Revoked::new();
        revoked.extend(lists);
        ClusterNote { places, unreadable, revoked: Mutex::new(revoked) }
    }

    pub fn problems(&self) -> impl Iterator<Item = &String> {
        self.unreadable.values()
    }

    /// Touches the disk only if there is news, which the map of an old disk is not.
    pub fn update(&self, map: &ClusterMap) {
        let config = ClusterConfig::decode(&map.config).unwrap_or_default();
        let hashes = config.from_files.iter().filter(|hash| config.has_revoked(hash));
        let (hashes, mut revoked) = (Vec::from_iter(hashes.cloned()), self.revoked.lock());
        let noted = revoked.get(&map.cluster);
        if noted.is_some_and(|(version, noted)| *version > map.version || *noted == hashes) {
            return;
        }
        revoked.insert(map.cluster, (map.version, hashes));
        let text = serde_json::to_vec(&*revoked).expect("its keys are numbers");
        drop(revoked);
        let mut places = self.places.iter().filter(|&place| !self.unreadable.contains_key(place));
        if !places.any(|place| replace_file(place, &text).is_ok()) {
            tracing::warn!(
                "cannot write {}; let the node write there, or once its data folder is lost it \
                 will not know that it had a cluster, nor which passwords that revoked",
                self.places[0].display()
            );
        }
    }

    /// What the config would begin a cluster with, but for the passwords that have been revoked.
    /// `None` if those are not all known.
    pub fn correct(&self, mut seed: ClusterConfig) -> Option<ClusterConfig> {
        let revoked = Vec::from_iter(self.revoked.lock().values().flat_map(|(_, it)| it.clone()));
        seed.users.retain(|user| !revoked.contains(&user.password_hash));
        seed.note_from_files(revoked);
        self.unreadable.is_empty().then_some(seed)
    }
}

/// `CONFIG.cluster`, and each `CONFIG.NODE.cluster` of a config that nodes share. A note that was
/// copied to a new machine may have any of these names.
fn notes_beside(config: &Path) -> impl Iterator<Item = PathBuf> {
    let folder = config.parent().filter(|folder| !folder.as_os_str().is_empty());
    let files = std::fs::read_dir(folder.unwrap_or(".".as_ref())).into_iter().flatten().flatten();
    let start = format!("{}.", config.file_name().unwrap_or_default().display());
    let is_note = move |name: &str| name.starts_with(&start) && name.ends_with(".cluster");
    let names = files.map(|file| file.file_name());
    names
        .filter(move |name| name.to_str().is_some_and(&is_note))
        .map(|it| config.with_file_name(it))
}

fn read(place: &Path) -> anyhow::Result<Revoked> {
    // The parser's own message may quote a hash.
    serde_json::from_str(&read_text_file(place)?).ok().context("it is damaged")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_reads_the_notes_that_any_node_has_kept_beside_its_config() {
        let dir = tempfile::tempdir().unwrap();
        let mut config = Config::parse("name = 'new-1'\ndata_dir = 'data'").unwrap();
        config.path = dir.path().join("onetrip.toml");
        for (name, cluster) in [("onetrip.toml", 1), ("onetrip.toml.old-1", 2), ("other.toml", 3)] {
            let note = format!(r#"{{"{cluster}": [5, []]}}"#);
            std::fs::write(dir.path().join(format!("{name}.cluster")), note).unwrap();
        }
        assert_eq!(
            Vec::from_iter(ClusterNote::open(&config).revoked.into_inner().into_keys()),
            [1, 2]
        );
    }
}
