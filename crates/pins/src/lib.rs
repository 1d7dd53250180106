//! Pins the bytes of what is sent and stored, so that no form changes by accident.
//!
//! A test whose name begins with `pins_` gathers a group of forms in [`Pins`], and compares them
//! with a file in `current/`. `scripts/pins` rewrites those files. A release copies them to a
//! folder of its number in `released/`, which never changes again. A file has these lines, sorted:
//!
//! ```text
//! bytes ROOT LABEL HEX            a sample of a whole message, entry, cell or file
//! covered-by VERSION              a version that must be raised when the file changes
//! type NAME SHAPE                 a struct's fields, in order
//! variant ENUM NUMBER NAME SHAPE
//! version VERSION NUMBER          only in the group `versions`
//! ```
//!
//! Each group's test checks that the releases' stored samples can still be read. The tests of this
//! crate compare the folders with each other.

mod sampler;
mod vocabulary;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::vocabulary::Vocabulary;

/// The version of the protocol between nodes. All others cover something that is stored.
pub const WIRE: &str = "wire";
/// The version of the data folder.
pub const DATA: &str = "data";
/// The version of the node file.
pub const NODE_FILE: &str = "node-file";
/// The version of a backup.
pub const BACKUP: &str = "backup";
/// The version of a backup's restore points.
pub const RESTORE_POINT: &str = "restore-point";
/// The version of a feed's cursor.
pub const CURSOR: &str = "cursor";

/// The lines of one file.
pub type Lines = BTreeSet<String>;

/// One group of forms, as today's code has them.
pub struct Pins {
    file_name: String,
    lines: Lines,
    /// The enums whose variants have all been sampled.
    known_enums: BTreeSet<&'static str>,
    /// The roots whose released samples have been read.
    read: BTreeSet<String>,
}

/// Bytes that a release wrote.
pub struct Sample {
    /// The release's number.
    pub release: String,
    /// Tells it from the other samples of its root.
    pub label: String,
    /// What the release wrote.
    pub bytes: Vec<u8>,
}

impl Pins {
    /// Once released, the group may change only if all of `versions` are raised.
    pub fn new(group: &str, versions: &[&str]) -> Pins {
        Pins {
            file_name: format!("{group}.txt"),
            lines: versions.iter().map(|version| format!("covered-by {version}")).collect(),
            known_enums: BTreeSet::new(),
            read: BTreeSet::new(),
        }
    }

    /// Describes `T` and every type within it. Gives labelled values that between them have each
    /// variant of each enum, but for the enums that this group has sampled already.
    pub fn samples<T: DeserializeOwned>(&mut self) -> Vec<(String, T)> {
        sampler::sample(&mut self.known_enums, &mut self.lines)
    }

    /// Pins a type that is encoded with postcard, and all its [samples](Pins::samples).
    pub fn sent<T: Serialize + DeserializeOwned>(&mut self, root: &str) {
        for (label, value) in self.samples::<T>() {
            self.bytes(root, &label, postcard::to_stdvec(&value).expect("it can be encoded"));
        }
    }

    /// The same for a type that is stored. What releases stored as `root` must still decode as `T`.
    /// If `T` has changed since, call [`Pins::sent`] and [`Pins::reads`] instead.
    pub fn stored<T: Serialize + DeserializeOwned>(&mut self, root: &str) {
        self.sent::<T>(root);
        self.reads(root, |bytes| matches!(postcard::take_from_bytes::<T>(bytes), Ok((_, []))));
    }

    /// Pins a form that is laid out by hand. Neither name may have a space.
    pub fn bytes(&mut self, root: &str, label: &str, bytes: impl AsRef<[u8]>) {
        self.line(format!("bytes {root} {label} {}", hex::encode(bytes)));
    }

    /// Pins bytes that stored data is found by, such as a name or a hash. They may never change.
    pub fn constant(&mut self, root: &str, bytes: impl AsRef<[u8]>) {
        self.bytes(root, "constant", &bytes);
        self.reads(root, |released| released == bytes.as_ref());
    }

    /// Pins a line of one of the other kinds.
    pub fn line(&mut self, line: String) {
        self.lines.insert(line.trim_end().into());
    }

    /// Takes over the previous release's lines that begin with `start`, for a form of which today's
    /// code has no type.
    pub fn keep_released(&mut self, start: &str) {
        let released = read(&previous_release().join(&self.file_name));
        self.lines.extend(released.into_iter().filter(|line| line.starts_with(start)));
    }

    /// Asserts that today's reader accepts all that releases stored as `root`.
    pub fn reads(&mut self, root: &str, mut accepts: impl FnMut(&[u8]) -> bool) {
        for Sample { release, label, bytes } in self.released(root) {
            assert!(accepts(&bytes), "the {root} that {release} stored cannot be read ({label})");
        }
    }

    /// What releases stored as `root`, by release and label. The caller must check it.
    pub fn released(&mut self, root: &str) -> Vec<Sample> {
        self.read.insert(root.into());
        let mut samples = Vec::new();
        for (release, folder) in releases() {
            for line in read(&folder.join(&self.file_name)) {
                if let ["bytes", found, label, ref hex @ ..] = words(&line)[..]
                    && found == root
                {
                    let bytes = hex::decode(hex.concat()).expect("it is in hex");
                    samples.push(Sample { release: release.clone(), label: label.into(), bytes });
                }
            }
        }
        samples
    }

    /// Compares the group with its file, or rewrites the file if `scripts/pins` runs the test.
    pub fn check(self) {
        for (release, folder) in releases() {
            let lines = read(&folder.join(&self.file_name));
            for line in lines.iter().filter(|_| is_stored(&lines)) {
                if let ["bytes", root, ..] = words(line)[..] {
                    assert!(self.read.contains(root), "nothing reads the {root} of {release}");
                }
            }
        }
        let file = current().join(&self.file_name);
        if std::env::var_os("ONETRIP_REWRITE_PINS").is_some() {
            let text: String = self.lines.iter().map(|line| format!("{line}\n")).collect();
            return fs::write(file, text).expect("the file can be written");
        }
        let pinned = read(&file);
        assert!(
            pinned == self.lines,
            "a form has changed. If that is meant, run scripts/pins.\n{}",
            difference(&pinned, &self.lines)
        );
    }
}

/// The folder with the pins of the version in development.
pub fn current() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("current")
}

/// Each release's number and folder.
pub fn releases() -> Vec<(String, PathBuf)> {
    files(&current().with_file_name("released"))
}

/// The folder of the release that this one can run beside.
pub fn previous_release() -> PathBuf {
    current().with_file_name("released").join("0.5.0")
}

/// The names and paths in a folder, sorted.
pub fn files(folder: &Path) -> Vec<(String, PathBuf)> {
    let entries = fs::read_dir(folder).expect("the folder exists").flatten();
    let mut files: Vec<_> =
        entries.map(|entry| (entry.file_name().to_string_lossy().into(), entry.path())).collect();
    files.sort();
    files
}

/// A group that a release did not have is empty.
pub fn read(file: &Path) -> Lines {
    fs::read_to_string(file).unwrap_or_default().lines().map(Into::into).collect()
}

/// The words of a line.
pub fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

/// The versions that cover a group.
pub fn covered_by(lines: &Lines) -> impl Iterator<Item = &str> {
    lines.iter().filter_map(|line| line.strip_prefix("covered-by "))
}

/// Whether a group's forms outlive the program that wrote them.
pub fn is_stored(lines: &Lines) -> bool {
    covered_by(lines).any(|version| version != WIRE)
}

/// The lines that differ, as in a patch.
pub fn difference(old: &Lines, new: &Lines) -> String {
    let gone = old.difference(new).map(|line| format!("- {line}\n"));
    gone.chain(new.difference(old).map(|line| format!("+ {line}\n"))).collect()
}
