//! The later moments that `backup --follow` adds to a backup's folder.
//!
//! Each *restore point* is a consistent cut, like the backup itself, and is stored as the log
//! entries that lead to it from the point before.
//!
//! ```text
//! changes/BASE/points/NUMBER            a point, written after its parts and never replaced
//! changes/BASE/parts/NUMBER-CHECKSUM    some of its entries
//! ```
//!
//! `BASE` stands for the backup's own moment, since an unfinished backup may start again from
//! another.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::file::Summary;
use super::folder::{self, Folder, Part};

/// Covers points and their parts. A program from before these restores the backup itself.
pub const VERSION: u32 = 1;
pub(super) const CHANGES: &str = "changes";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub version: u32,
    /// From 1. The backup itself counts as 0.
    pub number: u64,
    pub summary: Summary,
    pub parts: Vec<Part>,
}

/// What a part holds, encoded: the frames of [pages](super::changes::ChangesPage). Those of one
/// shard are in order, within a part and from one part to the next.
pub type Frames = Vec<(ShardId, Bytes)>;

/// The points that follow one backup.
pub struct Points<'a> {
    pub folder: &'a Folder,
    prefix: String,
}

impl Points<'_> {
    pub fn after<'a>(folder: &'a Folder, base: &Summary) -> Points<'a> {
        let base = xxh3_64(&codec::encode(&(base.cluster, &base.indexes, &base.histories)));
        Points { folder, prefix: format!("{CHANGES}/{base:016x}") }
    }

    fn name(&self, number: u64) -> String {
        format!("{}/points/{number:09}", self.prefix)
    }

    pub fn part_name(&self, number: u64, part: Part) -> String {
        format!("{}/parts/{number:09}-{:016x}", self.prefix, part.checksum)
    }

    pub fn last_number(&self) -> Result<u64> {
        let names = self.folder.lengths(&format!("{}/points", self.prefix))?.into_keys();
        Ok(names.filter_map(|name| name.rsplit('/').next()?.parse().ok()).max().unwrap_or(0))
    }

    /// Also returns its checksum.
    pub fn load(&self, number: u64) -> Result<(Point, u64)> {
        let (folder, name) = (self.folder, self.name(number));
        let (point, checksum): (Point, _) =
            folder.load(&name)?.with_context(|| format!("{folder}{name} is missing"))?;
        ensure!(point.number == number, "{folder}{name} is damaged");
        ensure!(point.version == VERSION, "{folder}{name} needs a newer version of onetrip");
        Ok((point, checksum))
    }

    /// False if another run has added a point of that number. It may be repeated.
    pub fn add(&self, point: &Point) -> Result<bool> {
        let (name, bytes) =
            (self.name(point.number), folder::encode(point, point.summary.format()));
        match self.folder.get(&name)? {
            Some(found) => Ok(found == bytes),
            None => self.folder.create(&name, bytes).map(|()| true),
        }
    }

    /// Deletes what interrupted runs had stored for a point that has now been added.
    pub fn delete_other_parts(&self, point: &Point) -> Result<()> {
        let parts = format!("{}/parts", self.prefix);
        let mut others = self.folder.lengths(&parts)?;
        others.retain(|name, _| name.starts_with(&format!("{parts}/{:09}-", point.number)));
        point.parts.iter().for_each(|&part| _ = others.remove(&self.part_name(point.number, part)));
        self.folder.delete(others.into_keys().collect())?;
        self.folder.delete_drafts(&[CHANGES])
    }

    /// Deletes the points that follow any other moment.
    pub fn delete_others(&self) -> Result<()> {
        let names = self.folder.lengths(CHANGES)?.into_keys();
        self.folder.delete(names.filter(|name| !name.starts_with(&self.prefix)).collect())
    }
}
