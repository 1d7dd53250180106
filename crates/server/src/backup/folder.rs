//! A backup as a folder, on a disk or in S3.
//!
//! ```text
//! manifest                              written last, so the backup is whole if it exists
//! unfinished                            until then: how far the backup has got
//! parts/SHARD/NUMBER-CHECKSUM.zst       frames of zstd, each a chunk of that shard's cells
//! ```
//!
//! The first two are a line with the format and a checksum, and then JSON. The manifest has each
//! part's length and checksum, so its own checksum stands for the whole backup. A part's name has
//! its checksum too, so no run can overwrite a part that another run has listed.
//!
//! [Later moments](super::points) may be kept beside `parts/`. Readers ignore any other files.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::PutMode;
use onetrip_commands::restore::FIRST_CELL;
use onetrip_protocol::ids::ShardId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file::{MOST_RECORD_BYTES, Summary, VERSION};
use super::frames;
use super::objects::Objects;
pub use super::objects::{REQUESTS_AT_ONCE, as_url};
use super::points::CHANGES;
use super::take::Plan;

pub const MANIFEST: &str = "manifest";
pub const UNFINISHED: &str = "unfinished";
const PARTS: &str = "parts";
const MAGIC: &str = "onetrip backup folder";
const FIRST_VERSION: u32 = 6;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub summary: Summary,
    /// By shard, in the order of its cells.
    pub parts: Vec<Vec<Part>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// As it is stored.
    pub bytes: u64,
    pub checksum: u64,
    /// Once it is decompressed.
    pub cell_bytes: u64,
}

/// A backup that is being taken.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unfinished {
    /// The id under which the nodes keep its cells.
    pub backup: u64,
    /// About how much room all shards take on the nodes' disks.
    pub disk_bytes: u64,
    /// With the parts that are stored so far.
    pub manifest: Manifest,
    /// By shard, unless it is complete.
    pub unread: Vec<Option<Unread>>,
}

/// The rest of a shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unread {
    pub from: Bytes,
    pub disk_bytes: u64,
}

impl Unread {
    pub fn whole_shard(disk_bytes: u64) -> Option<Unread> {
        Some(Unread { from: Bytes::from_static(FIRST_CELL), disk_bytes })
    }
}

impl Unfinished {
    pub fn new(plan: Plan, taken_ms: u64) -> Unfinished {
        let Plan { cluster, backup, markers, disk_bytes, config, .. } = plan;
        let (indexes, histories) = markers.iter().map(|it| (it.index, it.history)).unzip();
        let shards = markers.len() as u16;
        let summary = Summary { cluster, shards, taken_ms, indexes, histories, config };
        let manifest = Manifest { summary, parts: vec![Vec::new(); markers.len()] };
        let unread = disk_bytes.iter().copied().map(Unread::whole_shard).collect();
        Unfinished { backup, disk_bytes: disk_bytes.iter().sum(), manifest, unread }
    }

    /// Estimates the size of all the cells from that of those `read` so far. The nodes know only
    /// the size on their disks, where cells are compressed.
    pub fn expected_bytes(&self, read: u64) -> u64 {
        /// The first pages may have passed next to nothing on the disk.
        const LIKELY_MAX_RATIO: f64 = 4.0;
        let left: u64 = self.unread.iter().flatten().map(|unread| unread.disk_bytes).sum();
        let passed = self.disk_bytes.saturating_sub(left);
        let ratio = if passed == 0 { 1.0 } else { read as f64 / passed as f64 };
        read.saturating_add((left as f64 * ratio.min(LIKELY_MAX_RATIO)) as u64)
    }
}

impl Manifest {
    /// Each part with its shard and its name, shard after shard.
    pub fn named_parts(&self) -> impl Iterator<Item = (ShardId, String, Part)> {
        (0..).zip(&self.parts).flat_map(|(shard, parts)| {
            parts.iter().enumerate().map(move |(at, part)| (shard, part.name(shard, at), *part))
        })
    }
}

impl Part {
    pub fn of(stored: &[u8], cell_bytes: u64) -> Part {
        Part { bytes: stored.len() as u64, checksum: xxh3_64(stored), cell_bytes }
    }

    pub fn name(&self, shard: ShardId, number: usize) -> String {
        format!("{PARTS}/{shard:04}/{number:06}-{:016x}.zst", self.checksum)
    }
}

/// The chunks of cells in a part.
pub fn decompress(mut frames: &[u8]) -> impl Iterator<Item = Result<Vec<u8>>> {
    std::iter::from_fn(move || {
        let length = zstd::zstd_safe::find_frame_compressed_size(frames).unwrap_or(frames.len());
        let frame = frames.split_off(..length).filter(|frame| !frame.is_empty())?;
        let chunk_bytes = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
        let room = (chunk_bytes.unwrap_or(0) as usize).min(MOST_RECORD_BYTES);
        Some(zstd::bulk::decompress(frame, room).context("a part cannot be decompressed"))
    })
}

/// The bytes of a [`Manifest`] or an [`Unfinished`].
pub fn encode(value: &impl Serialize, format: u32) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("it has no map") + "\n";
    format!("{MAGIC} {format} {:016x}\n{json}", checksum_of(&json, format)).into_bytes()
}

/// It covers the format too.
fn checksum_of(json: &str, format: u32) -> u64 {
    xxh3_64_with_seed(json.as_bytes(), (format - FIRST_VERSION).into())
}

/// Also returns the checksum.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, u64)> {
    let split = || {
        let (line, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let (version, checksum) = line.strip_prefix(MAGIC)?.strip_prefix(' ')?.split_once(' ')?;
        Some((version.parse::<u32>().ok()?, checksum, json))
    };
    let (version, stated, json) = split().context("it is damaged, or not a onetrip backup's")?;
    ensure!(
        (FIRST_VERSION..=VERSION).contains(&version),
        "it has format {version}, but this program writes {VERSION}"
    );
    let checksum = checksum_of(json, version);
    ensure!(stated == format!("{checksum:016x}"), "it is damaged");
    Ok((serde_json::from_str(json)?, checksum))
}

/// Its methods block, and many threads may call them at once.
pub struct Folder {
    /// As the operator gave it, with a final slash.
    name: String,
    objects: Objects,
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl Folder {
    pub fn is_named_by(path: &Path) -> bool {
        path.as_os_str().as_encoded_bytes().ends_with(b"/") || as_url(path).is_some()
    }

    pub fn open(path: &Path) -> Result<Folder> {
        let name = format!("{}/", path.to_string_lossy().trim_end_matches('/'));
        Ok(Folder { name, objects: Objects::open(path)? })
    }

    /// The form in which it stores a [frame](frames) that a node has sent.
    pub fn form_of(&self, frame: Bytes) -> Result<Bytes> {
        Ok(if self.objects.is_on_disk() { frames::compressed(frame)? } else { frame })
    }

    /// See [`Objects::may_recover_from`].
    pub fn may_recover_from(&self, error: &anyhow::Error) -> bool {
        self.objects.may_recover_from(error)
    }

    /// `None` if there is no such file.
    pub fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.objects.get(name).with_context(|| format!("cannot read {self}{name}"))
    }

    /// Reads and [decodes](decode) a file.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Result<Option<(T, u64)>> {
        let decoded = self.get(name)?.map(|bytes| decode(&bytes));
        decoded.transpose().with_context(|| format!("cannot read {self}{name}"))
    }

    /// The file appears whole or not at all, and is durable when this returns.
    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.put_as(name, bytes, PutMode::Overwrite)
    }

    /// Notes a backup that has no parts yet. The first is created as the manifest will be, so a
    /// store that cannot do that fails now and not at the end.
    pub fn begin(&self, backup: &Unfinished) -> Result<()> {
        self.check_is_unfinished()?;
        let mode = self.get(UNFINISHED)?.map_or(PutMode::Create, |_| PutMode::Overwrite);
        self.put_as(UNFINISHED, encode(backup, backup.manifest.summary.format()), mode)
    }

    /// Makes the backup whole. Of two runs that write to one folder, only the first succeeds.
    pub fn finish(&self, manifest: &Manifest) -> Result<()> {
        if let Some((_, fault)) = self.faults(manifest)?.first() {
            // The run that finishes first deletes the other's parts.
            self.check_is_unfinished()?;
            bail!("{fault}");
        }
        self.create(MANIFEST, encode(manifest, manifest.summary.format()))
    }

    /// As [`Folder::put`], but it fails if the file exists with other contents.
    pub fn create(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.put_as(name, bytes, PutMode::Create)
    }

    fn check_is_unfinished(&self) -> Result<()> {
        ensure!(self.get(MANIFEST)?.is_none(), "another run has finished a backup in {self}");
        Ok(())
    }

    fn put_as(&self, name: &str, bytes: Vec<u8>, mode: PutMode) -> Result<()> {
        let put = self.objects.put(name, bytes.into(), mode);
        put.with_context(|| format!("cannot write {self}{name}"))
    }

    pub fn is_empty(&self) -> Result<bool> {
        self.objects.is_empty().with_context(|| format!("cannot list {self}"))
    }

    /// Describes each part that is missing or has the wrong length, without reading any.
    pub fn faults(&self, manifest: &Manifest) -> Result<Vec<(ShardId, String)>> {
        let lengths = self.lengths(PARTS)?;
        let fault = |(shard, name, part): (ShardId, String, Part)| match lengths.get(&name) {
            None => Some((shard, format!("{self}{name} is missing"))),
            Some(&bytes) if bytes == part.bytes => None,
            Some(bytes) => Some((
                shard,
                format!("{self}{name} is damaged: it has {bytes} bytes in place of {}", part.bytes),
            )),
        };
        Ok(manifest.named_parts().filter_map(fault).collect())
    }

    /// Deletes the parts that an interrupted run has left, and that `manifest` does not list.
    pub fn delete_other_parts(&self, manifest: &Manifest) -> Result<()> {
        let mut others = self.lengths(PARTS)?;
        manifest.named_parts().for_each(|(_, name, _)| _ = others.remove(&name));
        self.delete(others.into_keys().collect())?;
        self.delete_drafts(&[MANIFEST, UNFINISHED, PARTS, CHANGES])
    }

    /// Deletes the half-written files that interrupted runs have left of, or under, these `names`.
    pub fn delete_drafts(&self, names: &[&str]) -> Result<()> {
        self.objects.delete_drafts(names).with_context(|| format!("cannot tidy {self}"))
    }

    pub fn delete(&self, names: Vec<String>) -> Result<()> {
        self.objects.delete(names).with_context(|| format!("cannot delete files in {self}"))
    }

    /// Of all the files under `prefix`, by name.
    pub fn lengths(&self, prefix: &str) -> Result<BTreeMap<String, u64>> {
        self.objects.lengths(prefix).with_context(|| format!("cannot list {self}{prefix}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_can_be_created_again_with_its_own_bytes_only() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        let create = |bytes: &str| folder.create("point", bytes.into()).is_ok();
        assert_eq!(["ours", "ours", "theirs"].map(create), [true, true, false]);
    }

    #[test]
    fn the_slower_of_two_runs_is_not_told_that_a_part_is_missing() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path()).unwrap();
        let (indexes, histories, config) = (vec![1], vec![0], Default::default());
        let summary = Summary { cluster: 1, shards: 1, taken_ms: 0, indexes, histories, config };
        let slower = Manifest { summary, parts: vec![vec![Part::of(b"cells", 9)]] };
        let failure = || folder.finish(&slower).unwrap_err().to_string();
        assert!(failure().ends_with("is missing"));
        folder.finish(&Manifest { parts: vec![Vec::new()], ..slower.clone() }).unwrap();
        assert!(failure().starts_with("another run has finished"));
    }

    #[test]
    fn every_flipped_bit_and_every_lost_end_of_a_manifest_is_refused() {
        let part = Part::of(b"cells", 9);
        let bytes = encode(&part, VERSION);
        assert_eq!(decode::<Part>(&bytes).unwrap().0, part);
        for at in 0..bytes.len() {
            assert!(decode::<Part>(&bytes[..at]).is_err(), "the first {at} bytes");
            for bit in 0..8 {
                let mut damaged = bytes.clone();
                damaged[at] ^= 1 << bit;
                assert!(decode::<Part>(&damaged).is_err(), "bit {bit} of byte {at}");
            }
        }
    }
}
