//! Keeps the node's [`MembersNote`] in a file that outlives the data folder.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::node::ClusterId;
use onetrip_protocol::replica::{LastChange, MembersNote};
use onetrip_storage::StorageError;
use onetrip_storage::durable::{remove_file, replace_file, seal, unseal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A file of another version counts as none.
const VERSION: u8 = 1;

#[derive(Default, Serialize, Deserialize)]
struct Contents {
    owner: (ClusterId, NodeId),
    note: MembersNote,
}

pub struct NoteFile {
    /// The file is at the first of these that can be written, and no other. Locked during a save.
    places: Mutex<Vec<PathBuf>>,
    contents: Mutex<Contents>,
    is_unsaved: AtomicBool,
    has_warned: AtomicBool,
}

impl NoteFile {
    /// A file that cannot be read counts as none.
    pub fn open(places: Vec<PathBuf>) -> NoteFile {
        let read = |place| match unseal(&std::fs::read(place).ok()?)? {
            [VERSION, body @ ..] => codec::decode(body).ok(),
            _ => None,
        };
        let contents = Mutex::new(places.iter().find_map(read).unwrap_or_default());
        let (is_unsaved, has_warned) = Default::default();
        NoteFile { places: Mutex::new(places), contents, is_unsaved, has_warned }
    }

    pub fn log_end_of(&self, shard: ShardId, replica: ReplicaId) -> Option<(Term, Index)> {
        self.contents.lock().note.log_end_of(shard, replica)
    }

    /// Does no IO. What was noted for another cluster or node is dropped.
    pub fn add(&self, owner: (ClusterId, NodeId), shard: ShardId, change: LastChange) {
        let mut contents = self.contents.lock();
        if contents.owner != owner {
            *contents = Contents { owner, note: MembersNote::default() };
        }
        if contents.note.add(shard, change) {
            self.is_unsaved.store(true, Ordering::SeqCst);
        }
    }

    /// Blocks until no file lacks anything that was added. Having no file at all is safe.
    pub fn save(&self) -> Result<(), StorageError> {
        let places = self.places.lock();
        if !self.is_unsaved.swap(false, Ordering::SeqCst) {
            return Ok(());
        }
        let mut bytes = vec![VERSION];
        codec::encode_into(&*self.contents.lock(), &mut bytes);
        let bytes = seal(bytes);
        let saved = places.iter().find(|place| replace_file(place, &bytes).is_ok());
        if let (None, Some(first)) = (saved, places.first())
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(
                "cannot write {}; let the node write there, or a power cut that costs it its data \
                 folder will need `onetrip trust-disks`",
                first.display()
            );
        }
        places.iter().filter(|&place| Some(place) != saved).try_for_each(|place| {
            remove_file(place).map_err(|error| {
                StorageError::Io(format!(
                    "{} is out of date, and cannot be deleted ({error}); delete it",
                    place.display()
                ))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use onetrip_protocol::ids::Now;
    use onetrip_protocol::replica::raft::Entry;
    use onetrip_protocol::replica::{LogReader, Replica, Saved};
    use onetrip_protocol::settings::ReplicaSettings;

    use super::*;

    struct NoLog;

    impl LogReader for NoLog {
        fn entries(&self, _: u64, _: u64, _: u64) -> Vec<Entry> {
            Vec::new()
        }

        fn entries_if_ready(&self, _: u64, _: u64, _: u64) -> Vec<Entry> {
            Vec::new()
        }
    }

    /// Notes a new replica in a new process, and says which of the first three are then noted.
    fn note(places: &[PathBuf], cluster: ClusterId, nonce: u64) -> Vec<u64> {
        let id = |nonce| ReplicaId::new(0, 0, nonce);
        let (settings, now) = (ReplicaSettings::new(3), Now { mono_us: 0, wall_ms: 1 });
        let replica =
            Replica::open(id(nonce), 0, settings, Saved::default(), Box::new(NoLog), 0, now);
        let file = NoteFile::open(places.to_vec());
        file.add((cluster, 0), 0, replica.unwrap().last_change());
        file.save().unwrap();
        let file = NoteFile::open(places.to_vec());
        (1..=3).filter(|&nonce| file.log_end_of(0, id(nonce)).is_some()).collect()
    }

    #[test]
    fn pins_members_note() {
        let mut pins = onetrip_pins::Pins::new("members-note", &[onetrip_pins::DATA]);
        pins.stored::<Contents>("Contents");
        pins.check();
    }

    #[test]
    fn a_note_that_cannot_be_kept_current_moves_or_goes() {
        let dir = tempfile::tempdir().unwrap();
        let places = ["first", "second"].map(|name| dir.path().join(name));
        let block = |place| fs::create_dir(onetrip_storage::durable::draft_of(place)).unwrap();
        assert_eq!(note(&places, 7, 1), [1]);
        block(&places[0]);
        assert_eq!(note(&places, 7, 2), [1, 2]);
        block(&places[1]);
        assert!(note(&places, 7, 3).is_empty());
    }

    #[test]
    fn a_note_that_is_damaged_or_of_another_cluster_is_begun_anew() {
        let dir = tempfile::tempdir().unwrap();
        let places = [dir.path().join("note")];
        note(&places, 7, 1);
        assert_eq!(note(&places, 8, 2), [2]);
        let mut bytes = fs::read(&places[0]).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&places[0], bytes).unwrap();
        assert_eq!(note(&places, 8, 3), [3]);
    }
}
