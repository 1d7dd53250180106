//! The backups under way for which this node keeps some shards' cells.
//!
//! A replica that applies a backup's marker hands over its cells as of that entry. They can be read
//! once it has applied the confirmation too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use onetrip_protocol::entry::Marker;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_storage::Frozen;
use parking_lot::Mutex;

/// A backup holds on to disk space, so one that nobody renews for this long is dropped. Until then,
/// one that was interrupted can be resumed.
const LEASE: Duration = Duration::from_secs(15 * 60);
/// One that nobody has renewed for this long was interrupted.
const IDLE_AFTER: Duration = Duration::from_secs(20);

const MOST_ACTIVE: usize = 4;
/// With the idle ones. A node cannot tell which of those will be resumed, so it has room for many.
const MOST_BACKUPS: usize = 256;

enum Kept {
    Awaited,
    /// Each with the index of the marker.
    Unconfirmed(Index, Frozen),
    Confirmed(Index, Arc<Frozen>),
}

struct Backup {
    shards: HashMap<ShardId, Kept>,
    renewed: Instant,
}

/// The backups for which this node was asked to keep cells, by id. It ignores the markers of any
/// other.
#[derive(Default)]
pub struct Backups(Mutex<HashMap<u64, Backup>>);

impl Backups {
    /// Has this node keep these shards' cells when they reach the marker. False if it keeps too
    /// many backups.
    pub fn await_marker(&self, id: u64, shards: &[ShardId]) -> bool {
        let mut backups = self.0.lock();
        let active = backups.values().filter(|it| it.renewed.elapsed() <= IDLE_AFTER).count();
        let has_room = active < MOST_ACTIVE && backups.len() < MOST_BACKUPS;
        if has_room {
            let shards = shards.iter().map(|&shard| (shard, Kept::Awaited)).collect();
            backups.insert(id, Backup { shards, renewed: Instant::now() });
        }
        has_room
    }

    pub fn release(&self, id: u64) {
        self.0.lock().remove(&id);
    }

    /// Call when a replica has applied a marker. `cells` are as of its entry, which has `index`.
    pub fn reach(&self, shard: ShardId, marker: Marker, index: Index, cells: Frozen) {
        let (Marker::Backup(id) | Marker::BackupConfirmation(id)) = marker else { return };
        let mut backups = self.0.lock();
        let Some(kept) = backups.get_mut(&id).and_then(|backup| backup.shards.get_mut(&shard))
        else {
            return;
        };
        *kept = match (marker, std::mem::replace(kept, Kept::Awaited)) {
            (Marker::Backup(_), Kept::Awaited) => Kept::Unconfirmed(index, cells),
            (Marker::BackupConfirmation(_), Kept::Unconfirmed(index, at_marker)) => {
                Kept::Confirmed(index, Arc::new(at_marker))
            }
            (_, unchanged) => unchanged,
        };
    }

    pub fn keep_any_cells(&self) -> bool {
        let backups = self.0.lock();
        backups.values().flat_map(|it| it.shards.values()).any(|it| !matches!(it, Kept::Awaited))
    }

    pub fn drop_expired(&self) {
        self.0.lock().retain(|_, backup| backup.renewed.elapsed() < LEASE);
    }

    /// The shards whose marker is confirmed, each with its index and its cells. Asking renews the
    /// lease.
    pub fn confirmed(&self, id: u64) -> Vec<(ShardId, Index, Arc<Frozen>)> {
        let mut backups = self.0.lock();
        let Some(backup) = backups.get_mut(&id) else { return Vec::new() };
        backup.renewed = Instant::now();
        let confirmed = |(&shard, kept): (&ShardId, &Kept)| match kept {
            Kept::Confirmed(index, cells) => Some((shard, *index, cells.clone())),
            _ => None,
        };
        backup.shards.iter().filter_map(confirmed).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_backups_keep_their_places_and_leave_room_for_new_ones() {
        let backups = Backups::default();
        assert!((0..4).all(|id| backups.await_marker(id, &[0])) && !backups.await_marker(4, &[0]));
        backups.0.lock().values_mut().for_each(|backup| backup.renewed -= 2 * IDLE_AFTER);
        assert!(backups.await_marker(4, &[0]));
        assert_eq!(backups.0.lock().len(), 5);
    }
}
