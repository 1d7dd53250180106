//! Chooses one of a folder's restore points, and gathers the changes that lead to it.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_commands::token;
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use crate::backup::changes::EntryChanges;
use crate::backup::file::Summary;
use crate::backup::folder::{Folder, REQUESTS_AT_ONCE};
use crate::backup::overlay::{Overlay, Write};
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
    overlay: Overlay,
    /// Since the backup's own moment.
    elapsed_ms: u64,
}

/// Fails unless the moment `taken_ms` will do for `--until`.
pub fn check_moment(taken_ms: u64, until_ms: u64) -> Result<()> {
    let (taken, until) = (show(taken_ms), show(until_ms));
    ensure!(taken_ms <= until_ms, "its first moment is {taken}, which is after {until}");
    ensure!(
        until_ms - taken_ms <= MOST_GAP_MS,
        "it has no moment in the 10 s before {until}. For the nearest before, pass --until {taken}"
    );
    Ok(())
}

/// The points up to the last that was taken by `until_ms`, each with its checksum.
fn choose(points: &Points, base: &Summary, until_ms: Option<u64>) -> Result<Vec<(Point, u64)>> {
    let numbers = Vec::from_iter(1..=points.last_number()?);
    let loaded =
        numbers.chunks(REQUESTS_AT_ONCE).flat_map(|some| map_at_once(some, |&it| points.load(it)));
    let (mut chosen, mut taken_ms) = (Vec::new(), base.taken_ms);
    for point in loaded {
        match (point, until_ms) {
            (Ok((point, _)), Some(until_ms)) if point.summary.taken_ms > until_ms => break,
            (Ok(point), _) => taken_ms = chosen.push_mut(point).0.summary.taken_ms,
            (Err(_), Some(until_ms)) if check_moment(taken_ms, until_ms).is_ok() => break,
            (Err(error), _) => bail!("{error:#}. Up to --until {} it is whole", show(taken_ms)),
        }
    }
    until_ms.map_or(Ok(()), |until_ms| check_moment(taken_ms, until_ms)).map(|()| chosen)
}

impl Later {
    /// With no `until_ms`, the last point is chosen. `None` if that is the backup itself.
    pub fn gather(folder: &Folder, base: &Summary, until_ms: Option<u64>) -> Result<Option<Later>> {
        let points = Points::after(folder, base);
        let chosen = choose(&points, base, until_ms)?;
        let Some((Point { summary, .. }, checksum)) = chosen.last().cloned() else {
            return Ok(None);
        };
        let age_ms = |earlier: &Summary| summary.taken_ms.saturating_sub(earlier.taken_ms);
        let parts = Vec::from_iter(
            chosen.iter().flat_map(|(point, _)| point.parts.iter().map(move |&part| (point, part))),
        );
        let bar = bytes_bar(0, parts.iter().map(|(_, part)| part.bytes).sum(), "reading changes");
        let overlay = Overlay::new()?;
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
                    overlay.apply(shard, entries(&frame, age_ms)?)?;
                }
                Ok(true)
            })?;
            bar.inc(some.iter().map(|(_, part)| part.bytes).sum());
        }
        bar.finish_and_clear();
        Ok(Some(Later { elapsed_ms: age_ms(base), summary, checksum, overlay }))
    }

    /// Gives `write` a range of a shard's cells as of the point. `earlier` must give all that the
    /// backup itself has in that range.
    pub fn merge(
        &self,
        (shard, range): (ShardId, (&[u8], &[u8])),
        earlier: impl FnOnce(Write) -> Result<()>,
        write: Write,
    ) -> Result<()> {
        // A backup has left out the keys of a flush that began before it.
        let flush = self.overlay.own_flush(shard)?;
        let mut write = |name: &[u8], value: &[u8]| {
            let mark = |mark: &[u8]| Ok(self.overlay.get(shard, mark)?.flatten());
            let covers =
                flush.as_ref().map(|flush| flush.try_covers::<_, anyhow::Error>(name, mark));
            if covers.transpose()? == Some(true) { Ok(()) } else { write(name, value) }
        };
        let mut merger = self.overlay.merger(shard, range);
        earlier(&mut |name, value| match token::pack_number(name) {
            Some(_) => merger.add(name, &token::outliving(value, self.elapsed_ms), &mut write),
            None => merger.add(name, value, &mut write),
        })?;
        merger.finish(&mut write)
    }
}

/// The entries in a frame, less the tokens that have expired since.
fn entries(frame: &[u8], age_ms: u64) -> Result<Vec<EntryChanges>> {
    let encoded = zstd::decode_all(frame).context("some changes cannot be decompressed")?;
    let (mut rest, mut entries) = (&encoded[..], Vec::new());
    while !rest.is_empty() {
        let entry: EntryChanges;
        (entry, rest) = codec::decode_prefix(rest)?;
        entries
            .push(EntryChanges { tokens: token::outliving(&entry.tokens, age_ms).into(), ..entry });
    }
    Ok(entries)
}
