//! Keeps each shard's list of hot cells, in a file beside the store's.
//!
//! A list only makes a restart quicker. So it is not synced, and whatever fails here means that
//! there is none.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use onetrip_protocol::ids::ShardId;
use onetrip_protocol::replica::CellNames;

use super::tuning::ZSTD_LEVEL;
use crate::durable::draft_of;

const EXTENSION: &str = "hot";

fn path_of(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("{shard:06}.{EXTENSION}"))
}

pub fn save(dir: &Path, shard: ShardId, names: &CellNames) -> io::Result<()> {
    let path = path_of(dir, shard);
    let mut file = zstd::Encoder::new(fs::File::create(draft_of(&path))?, ZSTD_LEVEL)?;
    file.include_checksum(true)?;
    file.write_all(names.sorted().as_bytes())?;
    file.finish()?;
    fs::rename(draft_of(&path), path)
}

pub fn load(dir: &Path, shard: ShardId) -> CellNames {
    let bytes = fs::File::open(path_of(dir, shard)).and_then(zstd::decode_all);
    CellNames::from_bytes(bytes.unwrap_or_default())
}

/// An old list may name keys and fields that have been deleted.
pub fn remove_older_than(dir: &Path, age: Duration) {
    for file in fs::read_dir(dir).into_iter().flatten().flatten() {
        let is_list = file.file_name().to_string_lossy().split('.').nth(1) == Some(EXTENSION);
        let written = file.metadata().and_then(|facts| facts.modified());
        if is_list && !written.is_ok_and(|at| at.elapsed().is_ok_and(|it| it < age)) {
            _ = fs::remove_file(file.path());
        }
    }
}
