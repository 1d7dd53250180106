//! Chooses one of a folder's restore points, and gathers the changes that lead to it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use onetrip_commands::flush::FLUSH_CELLS;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use crate::backup::changes::EntryChanges;
use crate::backup::contents::Write;
use crate::backup::file::Summary;
use crate::backup::folder::{Folder, Manifest, REQUESTS_AT_ONCE, decompress};
use crate::backup::overlay::Overlay;
use crate::backup::points::{Frames, Point, Points};
use crate::cli::progress::bytes_bar;
use crate::cli::threads::{map_at_once, repeat_on};
use crate::cli::times::show;

/// `--until` gives a state that is at most this much older than it asks for.
const MOST_GAP_MS: u64 = 10_000;

/// How a restore point differs from the backup itself.
pub struct Later {
    pub summary: Summary,
    pub checksum: u64,
    pub overlay: Overlay,
}

/// One of a backup's moments.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    /// That of the backup itself.
    First,
    Last,
    /// The last by this time, in milliseconds since 1970.
    Until(u64),
    /// The one with this checksum, whose restore has broken off. Failing that, the last.
    Begun(u64),
}

impl Wanted {
    /// Fails unless a moment at `taken_ms` will do.
    pub fn check(self, taken_ms: u64) -> Result<()> {
        let Wanted::Until(until_ms) = self else { return Ok(()) };
        let (taken, until) = (show(taken_ms), show(until_ms));
        ensure!(taken_ms <= until_ms, "its first moment is {taken}, which is after {until}");
        ensure!(
            until_ms - taken_ms <= MOST_GAP_MS,
            "it has no moment in the 10 s before {until}. For the nearest before, pass --until \
             {taken}"
        );
        Ok(())
    }
}

/// The points up to the one that is wanted, each with its checksum.
fn choose(points: &Points, base: (&Summary, u64), wanted: Wanted) -> Result<Vec<(Point, u64)>> {
    let numbers = Vec::from_iter(1..=points.last_number()?);
    let mut loaded =
        numbers.chunks(REQUESTS_AT_ONCE).flat_map(|some| map_at_once(some, |&it| points.load(it)));
    let (mut chosen, mut taken_ms, mut checksum) = (Vec::new(), base.0.taken_ms, base.1);
    // Short of such a match, a point that cannot be read may be the very one that is wanted.
    while wanted != Wanted::Until(taken_ms)
        && wanted != Wanted::Begun(checksum)
        && let Some(point) = loaded.next()
    {
        let is_whole = |error| anyhow!("{error:#}. Up to --until {} it is whole", show(taken_ms));
        let point = point.map_err(is_whole)?;
        if matches!(wanted, Wanted::Until(until_ms) if point.0.summary.taken_ms > until_ms) {
            break;
        }
        (taken_ms, checksum) = (point.0.summary.taken_ms, point.1);
        chosen.push(point);
    }
    wanted.check(taken_ms).map(|()| chosen)
}

impl Later {
    /// `None` if the backup itself is what is wanted. Its manifest comes with its checksum.
    pub fn gather(
        folder: &Folder,
        (manifest, checksum): (&Manifest, u64),
        wanted: Wanted,
    ) -> Result<Option<Later>> {
        if wanted == Wanted::First {
            return Ok(None);
        }
        let points = Points::after(folder, &manifest.summary);
        let chosen = choose(&points, (&manifest.summary, checksum), wanted)?;
        let Some((Point { summary, .. }, checksum)) = chosen.last().cloned() else {
            return Ok(None);
        };
        let age_ms = |earlier: &Summary| summary.taken_ms.saturating_sub(earlier.taken_ms);
        let parts = Vec::from_iter(
            chosen.iter().flat_map(|(point, _)| point.parts.iter().map(move |&part| (point, part))),
        );
        let bar = bytes_bar(0, parts.iter().map(|(_, part)| part.bytes).sum(), "reading changes");
        let overlay = overlay_of(folder, manifest, age_ms(&manifest.summary))?;
        for some in parts.chunks(REQUESTS_AT_ONCE) {
            let read = map_at_once(some, |&(point, part)| {
                let name = points.part_name(point.number, part);
                anyhow::Ok(codec::decode::<Frames>(&super::folder::read(folder, &name, part)??)?)
            });
            let mut by_shard = BTreeMap::<ShardId, Vec<(Bytes, u64)>>::new();
            for ((point, _), frames) in some.iter().zip(read) {
                for (shard, frame) in frames? {
                    by_shard.entry(shard).or_default().push((frame, age_ms(&point.summary)));
                }
            }
            let by_shard = Mutex::new(by_shard);
            repeat_on(REQUESTS_AT_ONCE, || {
                let Some((shard, frames)) = by_shard.lock().pop_first() else { return Ok(false) };
                for (frame, age_ms) in frames {
                    overlay.apply((shard, age_ms), entries(&frame)?)?;
                }
                Ok(true)
            })?;
            bar.inc(some.iter().map(|(_, part)| part.bytes).sum());
        }
        bar.finish_and_clear();
        Ok(Some(Later { summary, checksum, overlay }))
    }
}

/// Begins an overlay of the backup, which is `age_ms` older than the point.
fn overlay_of(folder: &Folder, base: &Manifest, age_ms: u64) -> Result<Overlay> {
    let (overlay, shards) = (Overlay::new()?, Mutex::new((0..).zip(&base.parts)));
    repeat_on(REQUESTS_AT_ONCE, || {
        let Some((shard, parts)) = shards.lock().next() else { return Ok(false) };
        let read = |number: usize, write: Write| {
            let part = parts[number];
            let stored = super::folder::read(folder, &part.name(shard, number), part)??;
            decompress(&stored).try_for_each(|chunk| super::cells_of(&chunk?, write))
        };
        // The periods are in the first part, and a flush's cells in the last few.
        overlay.begin((shard, age_ms), |write| {
            let mut has_whole_flush = false;
            for number in (0..parts.len()).rev() {
                if number == 0 || !has_whole_flush {
                    read(number, &mut |name, value| {
                        has_whole_flush |= name < FLUSH_CELLS.0;
                        write(name, value)
                    })?;
                }
            }
            Ok(())
        })?;
        Ok(true)
    })?;
    Ok(overlay)
}

fn entries(frame: &[u8]) -> Result<Vec<EntryChanges>> {
    let encoded = zstd::decode_all(frame).context("some changes cannot be decompressed")?;
    let (mut rest, mut entries) = (&encoded[..], Vec::new());
    while !rest.is_empty() {
        let entry;
        (entry, rest) = codec::decode_prefix(rest)?;
        entries.push(entry);
    }
    Ok(entries)
}
