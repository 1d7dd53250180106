//! The note that a bootstrap node's cluster has gained other nodes.
//!
//! A bootstrap needs every node in `nodes` to be empty. That proves that no cluster is left only if
//! there never was any other node. So each bootstrap node notes that there is one, outside its data
//! folder, and takes part in no bootstrap until the operator has deleted the note.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use onetrip_protocol::node::ClusterMap;

use crate::config::Config;

/// The name of the note that goes with this file or folder.
pub fn beside(path: &Path) -> PathBuf {
    path.components().collect::<PathBuf>().with_added_extension("grown")
}

/// Where a node may keep a note with this extension. The config outlives the data's disk, but its
/// folder may be read-only.
pub fn places(config: &Config, extension: &str) -> [PathBuf; 2] {
    [&config.path, &config.data_dir].map(|path| beside(path).with_extension(extension))
}

/// A note that cannot be looked for may be there.
pub fn exists(note: &Path) -> bool {
    note.try_exists().unwrap_or(true)
}

pub fn find(config: &Config) -> Option<PathBuf> {
    places(config, "grown").into_iter().find(|note| exists(note))
}

/// Leaves the note, if the map calls for it.
pub fn note(config: &Config, map: &ClusterMap) {
    let has_grown = map.nodes.len() > config.nodes.len();
    if has_grown && config.bootstrap_id().is_some() && find(config).is_none() {
        let [first, second] = places(config, "grown");
        if let Err(error) = write(&first).or_else(|_| write(&second)) {
            tracing::warn!(
                %error,
                "cannot write {}, which would keep `onetrip bootstrap` from creating a second \
                 cluster; create that file by hand",
                first.display()
            );
        }
    }
}

pub fn write(note: &Path) -> io::Result<()> {
    write_durably(
        note,
        "This cluster has gained nodes, and may live on in them when its first nodes are empty.\n\
         So `onetrip bootstrap` is refused while this file exists. Delete it only once every node\n\
         of the cluster has been stopped and emptied.\n",
    )
}

/// A crash leaves the old note or the new one.
pub fn write_durably(note: &Path, text: &str) -> io::Result<()> {
    let draft = note.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    std::fs::rename(draft, note)?;
    File::open(note.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::fs;

    #[test]
    fn a_note_is_replaced_and_never_emptied() {
        let dir = tempfile::tempdir().unwrap();
        let (note, old) = (dir.path().join("note"), dir.path().join("old"));
        super::write_durably(&note, "one").unwrap();
        fs::hard_link(&note, &old).unwrap();
        super::write_durably(&note, "two").unwrap();
        assert_eq!([old, note].map(|file| fs::read_to_string(file).unwrap()), ["one", "two"]);
    }
}
