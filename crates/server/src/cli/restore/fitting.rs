//! Finds out that the disks have room for a restore, before it deletes or closes anything.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use indicatif::HumanBytes;
use onetrip_commands::{shard_of_tag, slots_of_shard};
use onetrip_storage::TrialStore;
use parking_lot::Mutex;

use super::writing::keep_trying;
use crate::backup::Request;
use crate::backup::room::{Rooms, Shortfall};
use crate::cli::choosing::for_up_to;
use crate::cli::connection::Target;
use crate::cli::stored::Checked;

/// A store never takes this many times the size of its cells.
const MOST_EXPANSION: f64 = 3.0;
/// Allows for a sample that compresses better than the rest.
const SAMPLE_MARGIN: f64 = 1.1;
const SAMPLED_PARTS: usize = 32;
const SAMPLED_BYTES: u64 = 32 << 20;
/// Neighbouring cells are sampled in runs of this size, since a store compresses them together.
const RUN_BYTES: u64 = 64 << 10;
/// The space of cleared data is waited for until none has come back for this long.
const PATIENCE: Duration = Duration::from_secs(15);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// Until then a restore point keeps the present data, as any unfinished backup does.
const POINT_MARKED_WITHIN: Duration = Duration::from_secs(4);
const KEPT_FOR_BACKUPS: &str = "If a backup is running or was interrupted, the nodes keep the \
                                present data for it; finish it, or wait 15 minutes after it stopped";

/// The room that each of the cluster's shards will take. It is empty if that is of no concern.
#[derive(Default)]
pub struct Needs(Vec<u64>);

/// Fails unless the backup fits in the place of the cluster's data.
pub fn check_backup(target: &Target, backup: &Checked) -> Result<Needs> {
    let request = Request::Rooms { compacts: false };
    let mut rooms: Rooms =
        target.ask(|node| node.backup(&request)).or_else(|_| keep_trying(target, &request))?;
    let cell_bytes = cell_bytes_by_shard(backup, rooms.shards);
    let times = |ratio: f64| Vec::from_iter(cell_bytes.iter().map(|bytes| (bytes * ratio) as u64));
    if rooms.shortfalls(&times(MOST_EXPANSION), false).is_empty() {
        return Ok(Needs::default());
    }
    let needs = times(stored_share(backup)? * SAMPLE_MARGIN);
    let may_wait = for_up_to(POINT_MARKED_WITHIN);
    while rooms.obstacle(&needs, true).is_some() && may_wait() {
        std::thread::sleep(ASK_EVERY);
        rooms = target.ask(|node| node.backup(&request)).unwrap_or(rooms);
    }
    refuse_for(rooms.obstacle(&needs, true)).map_err(|why| anyhow!("{why}. {KEPT_FOR_BACKUPS}"))?;
    Ok(Needs(needs))
}

/// Fails unless so many bytes of a tag fit. Its old keys give their space back only later.
pub fn check_tag(target: &Target, tag: &[u8], bytes: u64) -> Result<()> {
    let rooms: Rooms = keep_trying(target, &Request::Rooms { compacts: false })?;
    let mut needs = vec![0; rooms.shards.into()];
    needs[usize::from(shard_of_tag(tag, rooms.shards))] = bytes;
    refuse_for(rooms.obstacle(&needs, false))
}

fn refuse_for(obstacle: Option<Shortfall>) -> Result<()> {
    let Some(Shortfall { node, needed_bytes, room_bytes }) = obstacle else { return Ok(()) };
    let [needed, room] = [needed_bytes, room_bytes].map(HumanBytes);
    bail!("it needs about {needed} on {node}, whose disk has room for {room}; free some space")
}

impl Needs {
    /// Has the nodes give back the space of the data that was cleared, if the backup needs it. A
    /// disk that is being filled has ever less room for that work.
    pub fn wait_for_room(&self, target: &Target) {
        let (mut least_lack, mut gained_at) = (u64::MAX, Instant::now());
        while !self.0.is_empty() && gained_at.elapsed() < PATIENCE {
            let request = Request::Rooms { compacts: least_lack < u64::MAX };
            if let Ok(rooms) = target.ask(|node| node.backup::<Rooms>(&request)) {
                let lack = |replaces| -> u64 {
                    let shortfalls = rooms.shortfalls(&self.0, replaces);
                    shortfalls.iter().map(|it| it.needed_bytes - it.room_bytes).sum()
                };
                // No compaction helps with what even an empty store would lack.
                let lack_mib = lack(false).saturating_sub(lack(true)) >> 20;
                if lack_mib == 0 {
                    return;
                } else if lack_mib < least_lack {
                    (least_lack, gained_at) = (lack_mib, Instant::now());
                }
            }
            std::thread::sleep(ASK_EVERY);
        }
    }
}

/// If the cluster has other shards than the backup, each one's cells count as spread over its
/// slots.
fn cell_bytes_by_shard(backup: &Checked, shards: u16) -> Vec<f64> {
    let old_shards = backup.summary.shards.max(1);
    let mut old = vec![0; old_shards.into()];
    backup.parts.iter().for_each(|(shard, part)| old[usize::from(*shard)] += part.cell_bytes);
    let by_slot = Vec::from_iter((0..).zip(old).flat_map(|(shard, bytes)| {
        let slots = slots_of_shard(shard, old_shards).count();
        std::iter::repeat_n(bytes as f64 / slots as f64, slots)
    }));
    let of = |shard| slots_of_shard(shard, shards).map(|slot| by_slot[usize::from(slot)]).sum();
    (0..shards).map(of).collect()
}

/// What a store takes for each byte of the backup's cells, going by a sample.
fn stored_share(backup: &Checked) -> Result<f64> {
    if !backup.can_seek() {
        return Ok(1.0);
    }
    let step = backup.parts.len().div_ceil(SAMPLED_PARTS).max(1);
    // A shard's cells are sorted, so those of one kind lie together, and all places must be seen.
    let numbers = backup.spread().into_iter().step_by(step);
    let bytes: u64 = numbers.clone().map(|number| backup.parts[number].1.cell_bytes).sum();
    let period = RUN_BYTES * bytes.div_ceil(SAMPLED_BYTES).max(1);
    let (store, numbers) = (TrialStore::new()?, Mutex::new(numbers));
    let (mut seen_bytes, mut sampled_bytes) = (0, 0);
    while let Some((number, part)) = backup.read_next(&numbers)? {
        backup.copy((number, &part), &mut |name, value| {
            let bytes = (name.len() + value.len()) as u64;
            if seen_bytes % period < RUN_BYTES {
                sampled_bytes += bytes;
                store.add(name, value)?;
            }
            seen_bytes += bytes;
            Ok(())
        })?;
    }
    Ok((store.finish()? as f64 / sampled_bytes.max(1) as f64).min(MOST_EXPANSION))
}
