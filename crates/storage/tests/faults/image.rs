//! A data folder as the kernel shows it, beside what the disk is certain to hold.
//!
//! It promises no more than POSIX does. An fsync of a file saves its bytes and its length, and an
//! fsync of a folder saves its names. Until then each sector and each change of a name may reach
//! the disk or not, in any order.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

pub const FOLDERS: [&str; 3] = ["", "log", "store"];
const SECTOR: usize = 512;
const PAGE: usize = 4096;

/// Stays with a file when it is renamed, as an inode's number does.
pub type FileId = u64;
/// By path within the data folder.
pub type Names = BTreeMap<PathBuf, FileId>;

#[derive(Clone, Default)]
pub struct Image {
    pub names: Names,
    pub synced_names: Names,
    pub files: BTreeMap<FileId, Contents>,
}

#[derive(Clone, Default)]
pub struct Contents {
    pub cached: Vec<u8>,
    synced: Vec<u8>,
    /// By offset: pages that a failed fsync marked as clean. They can be read, but no later fsync
    /// writes them unless they change.
    unwritten: BTreeMap<usize, Vec<u8>>,
}

impl Contents {
    pub fn sync(&mut self) {
        self.synced = self.written_back();
    }

    pub fn fail_to_sync(&mut self) {
        for (at, page) in (0..).step_by(PAGE).zip(self.cached.chunks(PAGE)) {
            if self.synced.get(at..at + page.len()) != Some(page) {
                self.unwritten.insert(at, page.to_vec());
            }
        }
    }

    /// True if the file now reads differently.
    pub fn drop_cache(&mut self) -> bool {
        self.cached = self.written_back();
        !std::mem::take(&mut self.unwritten).is_empty()
    }

    /// What the disk would hold if the kernel wrote all that it still means to.
    fn written_back(&mut self) -> Vec<u8> {
        let mut bytes = self.cached.clone();
        self.unwritten.retain(|&at, page| bytes.get(at..at + page.len()) == Some(page));
        for (&at, page) in &self.unwritten {
            (at..at + page.len()).for_each(|at| bytes[at] = *self.synced.get(at).unwrap_or(&0));
        }
        bytes
    }

    fn cut_power(&mut self, random: &mut SmallRng) {
        let (written, mut kept) = (self.written_back(), self.synced.clone());
        let share = *[0.0, 0.3, 0.9, 0.99, 1.0].choose(random).unwrap();
        let unit = *[SECTOR, PAGE].choose(random).unwrap();
        if random.random_bool(0.75) {
            kept.resize(written.len(), 0);
        }
        for (old, new) in kept.chunks_mut(unit).zip(written.chunks(unit)) {
            if random.random_bool(share) {
                let length = old.len().min(new.len());
                old[..length].copy_from_slice(&new[..length]);
            }
        }
        *self = Contents { cached: kept.clone(), synced: kept, unwritten: BTreeMap::new() };
    }
}

pub fn is_folder(name: &Path) -> bool {
    FOLDERS.iter().any(|folder| name == Path::new(folder))
}

impl Image {
    pub fn sync_folder(&mut self, folder: &Path) {
        self.synced_names.retain(|name, _| name.parent() != Some(folder));
        let inside = self.names.iter().filter(|(name, _)| name.parent() == Some(folder));
        self.synced_names.extend(inside.map(|(name, &id)| (name.clone(), id)));
        self.files.retain(|id, _| {
            self.names.values().chain(self.synced_names.values()).any(|it| it == id)
        });
    }

    pub fn cut_power(&mut self, random: &mut SmallRng) {
        let (mut kept, share) =
            (self.synced_names.clone(), *[0.0, 0.5, 0.5].choose(random).unwrap());
        // A rename is one change, also where it replaces another file.
        for (name, &id) in &self.names {
            if kept.get(name) != Some(&id) && random.random_bool(share) {
                kept.retain(|_, other| *other != id);
                kept.insert(name.clone(), id);
            }
        }
        kept.retain(|name, id| {
            let is_deleted =
                !self.names.contains_key(name) && self.names.values().all(|it| it != id);
            !(is_deleted && random.random_bool(share))
        });
        let has = |folder: &Path| folder == Path::new("") || kept.contains_key(folder);
        self.names = kept.clone();
        self.names.retain(|name, _| name.parent().is_some_and(has));
        self.synced_names = self.names.clone();
        self.files.values_mut().for_each(|file| file.cut_power(random));
    }

    /// A power cut at which all had reached the disk, but for one page of each file.
    pub fn lose_one_page(&mut self, random: &mut SmallRng) {
        self.synced_names = self.names.clone();
        for file in self.files.values_mut() {
            file.fail_to_sync();
            let lost = file.unwritten.iter().filter(|(_, page)| page.iter().any(|&it| it != 0));
            let lost = lost.map(|(&at, _)| at).choose(random);
            file.unwritten.retain(|&at, _| Some(at) == lost);
            file.drop_cache();
            file.sync();
        }
    }

    /// Harms one file, and says how. Each kind of file is as likely as any other.
    pub fn damage(&mut self, random: &mut SmallRng, flips_only: bool) -> Option<String> {
        let kinds = [".raftlog", ".rewrite", "MANIFEST", ".sst", ".blob", ""];
        let kind = *kinds.choose(random).unwrap();
        let is_wanted = |name: &Path, id| {
            name.to_string_lossy().contains(kind) && !self.files[id].cached.is_empty()
        };
        let found: Vec<_> = self.names.iter().filter(|(name, id)| is_wanted(name, id)).collect();
        let chosen = if random.random() { found.last() } else { found.choose(random) };
        let (name, id) = chosen.map(|&(name, &id)| (name.clone(), id))?;
        let bytes = &mut self.files.get_mut(&id).unwrap().cached;
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        // Headers and footers are a small part of a file, and the most delicate.
        let at = match random.random_range(0..4) {
            0 => random.random_range(0..used.min(90)),
            1 => random.random_range(used.saturating_sub(300)..used),
            _ => random.random_range(0..used),
        };
        let harm = if flips_only { 9 } else { random.random_range(0..10) };
        let how = match harm {
            0 => self.names.remove(&name).map(|_| "deleted")?,
            1 => {
                bytes.truncate(at);
                "cut"
            }
            2 => {
                bytes.chunks_mut(SECTOR).nth(at / SECTOR)?.fill(0);
                "a sector zeroed"
            }
            _ => {
                bytes[at] ^= 1 << random.random_range(0..8);
                "a bit flipped"
            }
        };
        Some(format!("{name:?}: {how} at {at}"))
    }
}
