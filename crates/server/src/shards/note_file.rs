//! Keeps the node's [`MembersNote`] in a file that outlives the data folder.
//!
//! An old note is as dangerous as an old disk, and the config's folder is often backed up, put into
//! images, or copied to a replacement. So a note names its own file, and a copy counts as none.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use nix::unistd::{AccessFlags, access};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, NodeId, ReplicaId, ShardId, Term};
use onetrip_protocol::node::ClusterId;
use onetrip_protocol::replica::{LastChange, MembersNote};
use onetrip_storage::durable::{draft_of, folder_of, remove_file, replace_file, seal, unseal};
use onetrip_storage::{Stopwatch, StorageError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A file of another version counts as none.
const VERSION: u8 = 1;

/// What a file keeps when it is renamed, and no copy of it has.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct FileId {
    inode: u64,
    /// Inodes are used again. Zero if the file system keeps no such time.
    created_ns: u64,
}

impl FileId {
    fn of(metadata: fs::Metadata) -> FileId {
        let created = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        FileId { inode: metadata.ino(), created_ns: created.unwrap_or_default().as_nanos() as u64 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    file: FileId,
    owner: (ClusterId, NodeId),
    note: MembersNote,
}

impl Contents {
    /// `None` if the file is damaged, or a copy.
    fn read(place: &Path) -> io::Result<Option<Contents>> {
        let (bytes, file) = (fs::read(place)?, FileId::of(fs::metadata(place)?));
        let Some([VERSION, body @ ..]) = unseal(&bytes) else { return Ok(None) };
        Ok(codec::decode::<Contents>(body).ok().filter(|contents| contents.file == file))
    }

    fn write(&mut self, place: &Path) -> io::Result<()> {
        let draft = File::options().append(true).create(true).mode(0o600).open(draft_of(place))?;
        self.file = FileId::of(draft.metadata()?);
        let mut bytes = vec![VERSION];
        codec::encode_into(self, &mut bytes);
        replace_file(place, &seal(bytes))
    }
}

/// Fails if a start would, because of a note that can be neither replaced nor deleted.
pub fn check_note(places: &[PathBuf]) -> Result<(), String> {
    let mut notes = places.iter().filter(|place| matches!(Contents::read(place), Ok(Some(_))));
    notes.try_for_each(|place| {
        access(folder_of(place), AccessFlags::W_OK).map_err(|error| stuck_note(place, error.into()))
    })
}

fn stuck_note(place: &Path, error: io::Error) -> String {
    format!(
        "{} can be neither kept up to date nor deleted ({error}); let the node write in its \
         folder, or delete the file",
        place.display()
    )
}

pub struct NoteFile {
    /// The file is at the first of these that can be written, and no other. Locked during a save.
    places: Mutex<Vec<PathBuf>>,
    contents: Mutex<Contents>,
    is_unsaved: AtomicBool,
    has_warned: AtomicBool,
    stopwatch: Stopwatch,
}

impl NoteFile {
    /// A file that cannot be read counts as none.
    pub fn open(places: Vec<PathBuf>) -> NoteFile {
        let contents = places.iter().find_map(|place| Contents::read(place).ok()?);
        NoteFile {
            places: Mutex::new(places),
            contents: Mutex::new(contents.unwrap_or_default()),
            // A note that cannot be kept must stop the node at its start. At the next change of
            // members it would stop every such node at once, and just when another has failed.
            is_unsaved: AtomicBool::new(true),
            has_warned: AtomicBool::new(false),
            stopwatch: Stopwatch::default(),
        }
    }

    pub fn log_end_of(&self, shard: ShardId, replica: ReplicaId) -> Option<(Term, Index)> {
        self.contents.lock().note.log_end_of(shard, replica)
    }

    /// Does no IO. What was noted for another cluster or node is dropped.
    pub fn add(&self, owner: (ClusterId, NodeId), shard: ShardId, change: LastChange) {
        let mut contents = self.contents.lock();
        if contents.owner != owner {
            *contents = Contents { owner, ..Contents::default() };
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
        self.stopwatch.time(|| self.save_at(&places))
    }

    /// How long the current save has taken. The log waits for it, and its disk may hang alone.
    pub fn stuck_for(&self) -> Duration {
        self.stopwatch.running_for()
    }

    fn save_at(&self, places: &[PathBuf]) -> Result<(), StorageError> {
        let mut contents = self.contents.lock().clone();
        let saved = places.iter().find(|place| contents.write(place).is_ok());
        if let (None, Some(first)) = (saved, places.first())
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(
                "cannot write {}; let the node write there, or a power cut that costs it its data \
                 folder will need `onetrip trust-disks`",
                first.display()
            );
        }
        let may_count = |place: &Path| !matches!(Contents::read(place), Ok(None));
        let mut stale = places.iter().filter(|&place| Some(place) != saved && may_count(place));
        stale
            .try_for_each(|place| remove_file(place).map_err(|error| stuck_note(place, error)))
            .map_err(StorageError::Io)
    }
}

#[cfg(test)]
mod tests {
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
        let (settings, now) =
            (ReplicaSettings::new(3), Now { mono_us: 0, wall_ms: 1, slept_us: 0 });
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
        let block = |place| fs::create_dir(draft_of(place)).unwrap();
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

    #[test]
    fn a_copy_of_a_note_counts_as_none() {
        let dir = tempfile::tempdir().unwrap();
        let [first, copy] = ["first", "copy"].map(|name| [dir.path().join(name)]);
        note(&first, 7, 1);
        fs::copy(&first[0], &copy[0]).unwrap();
        assert_eq!(note(&copy, 7, 2), [2]);
        assert_eq!(note(&first, 7, 2), [1, 2]);
    }

    #[test]
    fn a_note_that_cannot_be_kept_current_is_found_out_before_there_is_news() {
        let dir = tempfile::tempdir().unwrap();
        let places = ["first", "second"].map(|name| dir.path().join(name));
        note(&places, 7, 1);
        fs::create_dir(draft_of(&places[0])).unwrap();
        NoteFile::open(places.to_vec()).save().unwrap();
        assert_eq!(places.map(|place| place.exists()), [false, true]);
    }
}
